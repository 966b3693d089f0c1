# A slow clock soon after a lost frame displaced good frames

**Found by** an independent tester (a model).

**How it showed.** 20 VDIF frames were stamped up to 100 frames slow, and a frame was lost about that far before them. They were played at the wrong time, in place of good ones.

**Cause.** The slow run went back to the gap, so it seemed to contradict the good frames behind the gap.

**Fix.** Frames that go back further than the gap went forward, and whose clock later returns, contradict nothing. Nor do they fill the gap as if they were late.

**Test.** `a_slow_clock_neither_fills_a_gap_before_it_nor_contradicts_the_frames_between`, `science/slow_clock_after_a_lost_frame_displaces_good_ones`.

**Cost.** A few more headers are read for each reordered frame. Two such files of 100,000 frames took 4 and 9% more processor time, in one run each.
