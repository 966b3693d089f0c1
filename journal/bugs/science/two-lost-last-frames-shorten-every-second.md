# Two lost VDIF frames shortened every second

**Found by** a tester (a model) who was asked to break the vote against seconds that tick late, which had caused it. No release has it.

**How it showed.** A file of three seconds lacked the last frame of two. 1,999 frames played at a wrong time, and the true `sample_rate` was refused.

**Cause.** The third second had no successor, and so counted as one that had ticked late.

**Fix.** A second can be outvoted only if its successor has been met, and never against a stated rate.

**Test.** `science/two_lost_last_frames_shorten_every_second`.
