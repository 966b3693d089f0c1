# One very late VDIF frame made zeros of all frames between

**Found by** a tester (a model) who was asked to break the survey of wrong clocks, which had caused it. No release has it.

**How it showed.** A frame that lay 128 or more frames from its place cost every frame that it had passed: 901 in one case.

**Cause.** Its three steps in time add up to nothing, as those of a clock whose error changes once.

**Fix.** A step back that has no twin is no wrong clock if time then goes on beyond where it was: the frames have only changed places. The new test also showed a frame that is late by exactly 128 lost in a file of several threads, since two distances were rounded apart, and 11 frames lost before a block of 20 that was late by 120, since they were not looked for far enough back.

**Test.** `science/one_very_late_frame_drops_all_between`, and `frames_that_change_places_cost_no_others`.

**Wrong guess.** Taking every step back into a hole for late frames. A clock that is fast by a day leaves such a hole too, and the rest of the file fills it.
