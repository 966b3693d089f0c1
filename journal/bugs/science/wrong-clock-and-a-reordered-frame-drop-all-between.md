# A short wrong clock and one reordered VDIF frame made zeros of all between

**Found by** a tester (a model) who was asked to break the survey of wrong clocks, which had caused it. No release has it.

**How it showed.** Three frames were stamped 200 late, and two neighbours swapped 94 frames on. 93 frames were zeros.

**Cause.** The late frame was taken out of the wrong clock's step. And just behind a step back, any frame that went back counted as another.

**Fix.** A late frame fills only steps since the last step back, and counts as a step only if it goes back beyond that one.

**Test.** `science/wrong_clock_and_a_reordered_frame_drop_all_between`.

**Open.** Of 1,129 random files with up to three faults, four still lost more frames than with 665b144, which instead misplaces the frames of some wrong clocks. Each had two faults within a few hundred frames. `science/repeated_frames_of_a_wrong_clock_drop_all_between` is one, and is expected to fail.
