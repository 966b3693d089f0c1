# Noisy fits biased the gains

**Found by** an independent tester (a model).

**How it showed.** Eight antennas over 1.2 km at 1.4 GHz, with a calibrator of flux 0.03 and no option, gave unflagged fluxes of 0.63 of the truth, with a stated error of 4 to 8%.

**Cause.** A fit was used only if its error was under 25% of its own size. Near that limit, only the fits that noise had made too large were averaged.

**Fix.** Integrations are summed until three antennas have an error of 14%, so a faint calibrator is solved, and not only flagged. Every fit is then averaged in by its absolute
variance, whatever its size. A running sum of the fits' distances from the estimate catches a jump that no single fit shows. A gain with an error of over 10% is now flagged in the
products even where 1 was applied in its place: a true gain of 1.4 could pass that way. The default integration is unchanged, since it no longer matters.

**Test.** `crates/radio/src/channel/calibration/tests.rs`. Over 400 random arrays and skies, true errors are 0.85 of the stated ones, and the mean flux is 1.000.
`tests/bugs/science/short_integrations_bias_gains.py` shows it on recordings. The NumPy model follows the new rules, with the same limits.

**Cost.** `gain_solver` has version 3, and the seeded sky's bytes change. An observation that an earlier build began cannot be resumed: stop it before upgrading. A solver's state may
hold 12 bytes for each baseline, in arrays of up to 128 antennas or with a very faint source.
