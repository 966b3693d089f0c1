# A gain's jump stayed unflagged while a faint calibrator was summed

**Found by** an independent tester (a model), in the fix for [biased gains](science-1-biased-gains.md).

**How it showed.** After one antenna jumped by 90 degrees, 12 integrations were unflagged, with a stated error under 10%.

**Cause.** The products judged an applied gain by its own integration's solution. During a sum that is the old gain again.

**Fix.** `Observation.calibrated` reads ahead, and during a sum the next two fits judge the gain too. Judging by one fit, within the rows asked for, left 8 of the 12 unflagged: the fit may lie beyond them, or straddle the jump.

**Test.** `tests/bugs/science/jump_within_a_pool_stays_unflagged.py`.

**Cost.** Up to two sums of good data before a jump are flagged, and each call reads up to 32 MiB more of gains, and their qualities.

**In the sinks, and after the last fit.** Reading ahead could mend neither. But a jump is in all channels, and together they show it in its own integration: `band_check.rs`.
Each solver sends three spare bytes of its solution, so that its ports stay as they are, and the gain table (version 3) takes the weight. `tests/bugs/science/faint_jump_keeps_its_weight.py` shows both.
Waiting for two fits in every channel cost a bright calibrator a third integration, which an existing test caught. A jump in only a few faint channels is still found only by reading ahead.
