# An early VDIF frame, a gap and one bad number made zeros of 140 frames

**Found by** a tester (a model), in random mixes of faults. 665b144 does not have it.

**How it showed.** One frame lay 274 early, 40 behind it were missing, and another's number was one too high. 140 good frames were zeros, and one played at a wrong time.

**Cause.** The gap brought the early frame's time within 256 frames, so [all between counted as late](early-frame-and-a-bad-number-drop-all-between.md), and their steps forward went unseen. The bad number's step back was then paired with the hole that the early frame had left. The gap is not needed if the frame is less early. The first guess, that the step back was paired with the gap, was wrong.

**Fix.** The last step forward among late frames is kept, and counts if a step back undoes it exactly.

**Test.** `science/early_frame_a_gap_and_a_bad_number_drop_good_frames`. Of 7,155 random files with up to four faults, 40 lose fewer frames than before, and none loses or misplaces more.

**Limit.** Another gap among the late frames, within the run of a wrong clock, still hides that run's start.
