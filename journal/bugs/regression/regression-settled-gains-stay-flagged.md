# Gains that had stopped drifting stayed flagged

It came with [the following of drifts](../science/science-drift-lags.md).

**Found by** an independent tester (a model).

**How it showed.** Eight antennas' phases drifted by up to 3 degrees an integration, with a faint calibrator, and then stood still. From 12 to 27 integrations later, 30% of the baselines had no weight.

**Cause.** There were two estimates, a mean and a line, and after a drift both are wrong: the mean lags and the line overshoots. Nothing stood for a gain that had moved and stopped.

**Fix.** `drift.rs` is now an interacting multiple model filter with four courses, in place of the line and its thresholds. The script keeps 92%, at 0.8 of the stated errors.

**What failed.** A running test for the drift's end, beside the line, took swinging drifts to 1.85 of their stated errors. The plain mixture of the courses overstated quiet nights' errors (0.59) and
unsolved faint gains by chance, so unlikely courses have no say. A first search for the constants had only drifts that were there from the start, and fitted those.

**The NumPy model** then missed its limit of 5e-6. That was no rounding, as three tries assumed: it took an antenna's total weight from a later round of the fit than the product does, which moved variances by 1e-4,
and the chances magnify that. The model was corrected, and the limit is as it was.

**The constants** come from a search for the best logarithmic score over eight kinds of random night, and were then rounded and adjusted. The existing tests of quiet nights were constraints in that, so they are no
independent check, and `stated_errors_are_true…` passes narrowly (0.71, with a floor of 0.7). The seeds from 7,000,000 on were not in the search.

**Test.** `science/settled_gains_stay_flagged`, unchanged.

**Cost.** The solver's state has 92 more bytes for each input and channel, and the seeded sky's bytes change. A quiet night's stated errors are about 5% more cautious. 665b144 kept all of the script's data.
