# One lost frame let a recording's wrong clock pass

**Found by** an independent tester (a model), who was given the fix of [K24](../known/known-24-mistimed-frames.md) to break.

**How it showed.** A clock was 20 frames off for 300, and a frame was lost as it stepped. The run was played at the wrong time. So was one whose wrong times passed the file's end.

**Cause.** The two steps had to be of exactly one size, the frame with the same time had to lie within four of where it was expected, and times beyond the recording's ends were not seen.

**Fix.** The step forward may be larger than the step back, by up to about half. The twin is found by halving, the search goes on behind losses that add up to a step, and all times count.
An end of the file is believed if it is in step with any frames behind the run, and not only with the nearest that were looked at. A slow run near the start had moved the recording's start.

**Test.** `a_wrong_clock_is_known_though_frames_are_lost_during_it`, `a_wrong_clock_is_known_though_its_times_pass_an_end`, `science/lost_frame_lets_a_wrong_clock_pass`. `losses_and_repeats_at_random_are_no_wrong_clock` guards good files.

**Cost.** A real loss is taken for the other end of a clock's step back if it is of about that size, and no longer only if it is exactly so. Each gap reads a few more headers.

**Limits.** Losses of over about half the clock's error can still hide the run: the times are then those of a gap and a lasting step.
