# Noise was confirmed as pulses while one polarisation was out

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** With the Y inputs dead or flagged, 16 s of noise in eight beams gave 9 confirmed pulses, and 53% of the raw samples were dumped.

**Cause:** The baseline took Stokes I for the sum of two equal powers. With one, every ratio was 1.41 times too high.

**Fix:** The baseline reads the beam's Q, U and V too. A channel's variance is `1 + (Q^2 + U^2 + V^2) / I^2` times that of equal polarisations, whatever made them unequal. Its thresholds for steps follow the usual channel's.
Measuring the variance from I itself was the other option. It is 6% noisy in a subband's block, and would have changed the replay of unfinished jobs. Their networks lack the new channels, so they resume with the same bytes, and keep the bug until they end.
Still open: `imaging.waterfall`, which only scales a plot, has the old factor.

**Test:** `tests/bugs/products/noise_is_confirmed_as_pulses_while_one_polarisation_is_out.py`. The NumPy model of the search has the new rule.

**Cost:** With two polarisations, each beam has three more channels, each with as many bytes as its powers. A bright polarised pulse raises its own block's variance, so its ratio reads up to 1.41 times low.
