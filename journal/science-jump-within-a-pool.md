# A gain's jump stayed unflagged while a faint calibrator was summed

**Found by** an independent tester (a model), in the fix for [biased gains](science-1-biased-gains.md).

**How it showed.** After one antenna jumped by 90 degrees, 12 integrations were unflagged, with a stated error under 10%.

**Cause.** The products judged an applied gain by its own integration's solution. During a sum that is the old gain again.

**Fix.** `Observation.calibrated` reads ahead, and during a sum the next two fits judge the gain too. Judging by one fit, within the rows asked for, left 8 of the 12 unflagged: the fit may lie beyond them, or straddle the jump.

**Test.** `tests/bugs/science/jump_within_a_pool_stays_unflagged.py`.

**Cost.** Up to two sums of good data before a jump are flagged, and each call reads up to 32 MiB more of gains, and their qualities.

**Not fixed.** The weights in the sinks miss such a jump. So do the products, if it comes after the last saved fit or the next fit is beyond what they read ahead.
