# A slow clock soon after a lost frame displaced good frames

**Found by** an independent tester (a model).

**How it showed.** 20 VDIF frames were stamped up to 100 frames slow, and a frame was lost about that far before them. They were played at the wrong time, in place of good ones.

**Cause.** The slow run went back to the gap, so it seemed to contradict the good frames behind the gap.

**Test.** `science/slow_clock_after_a_lost_frame_displaces_good_ones`.
