# Lost frames in a VDIF file's first seconds gave it a wrong rate

**Found by** an independent tester (a model).

**How it showed.** A file that states no rate lacked the last frame of three seconds. 2,248 of 2,497 frames played at a wrong time, and the true `sample_rate` was refused.

**Cause.** Only the first four seconds were counted.

**Fix.** The ends of 16 seconds from all over the file count too. The tester's random files then failed once in 700, with 60% lost, so a number that two seconds have is believed without a neighbour.

**Test.** `science/losses_in_the_first_seconds_shorten_every_second`, `reordered_frames_do_not_change_a_counted_rate`.

**Limit.** A file in which nearly every second lacks its last frame has the bytes of one with a lower rate (`science/losses_in_every_second_lower_the_rate`, expected to fail).
