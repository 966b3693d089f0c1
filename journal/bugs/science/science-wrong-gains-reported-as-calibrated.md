# A gain that was found wrong was reported as calibrated

**Found by** an independent tester (a model).

**How it showed.** An antenna jumped by 180 degrees during broadband interference. Its weights were 0, but `calibrated()` was true, `filterbank` gave no warning, and `observe` said only that all gains were solved.

**Cause.** `calibrated()` looked for data that was summed and had no weight, but a wrong gain zeroes both. The saved gains agreed, since the solver repeats them while it ignores fits.

**Fix.** An integration in which nothing was summed is not calibrated, unless `rfi_log` shows that all of its data was flagged or missing. `observe` counts the solved gains that had no weight in the last integration.

**Test.** `science/wrong_gains_are_reported_as_calibrated`.

**What failed.** Without the log, channels that a tone had flagged counted as uncalibrated, which `test_uvh5.py` refused.

**Cost.** `calibrated()` reads a part of `rfi_log`. It is false for an integration that is all storm or saturated, and for a flagged one whose events are freed or not logged yet.
