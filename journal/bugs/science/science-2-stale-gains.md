# Gains passed as calibrated long after the calibrator had set

**Found by** an independent tester (a model).

**How it showed.** After 50 minutes, phases were 49 degrees off, unflagged, with a stated error of 2%.

**Cause.** Drift was added only in integrations that had a fit.

**Fix.** Each gain has an age. Unmeasured time counts as a steady drift of 1% in 10 s: the random walk alone would have allowed 1,000 s, and 33 degrees in that night. Past an error
of 10% the products flag the data. The gain stays applied and keeps its weight, since weight 0 would zero visibilities that can be calibrated later, and a gain of 1 would blind the beams.

**Test.** `gains_that_nothing_measures_stay_applied_and_stop_counting_as_solved`, `tests/bugs/science/stale_gains_pass_as_calibrated.py`.

**Cost.** A very steady instrument is flagged sooner than it need be. The values are kept.
