# Repeated VDIF frames behind a gap cost good ones

**Found by** an independent tester (a model).

**How it showed.** With a gap of 20 frames and every 50th sent twice, 760 of 1,500 good frames were zeros. A late thread and repeats did the same.

**Cause.** A repeat soon after a gap looked like a clock that goes back and carries on, so each frame after the gap was taken for mistimed. Repeats also moved frames into step with their places by chance.

**Fix.** A frame with the very bytes of an earlier one says nothing of the time. Being in step far ahead is no longer evidence, since wrong clocks are found from every header.

**Test.** `science/repeated_frames_after_a_gap_drop_good_ones`, `frequent_repeats_cost_nothing_behind_a_gap_or_beside_a_late_thread`.
