# An early VDIF frame and one bad number made zeros of all between

**Found by** a tester (a model) who was asked to break the rule for frames that change places, which had caused it. No release has it.

**How it showed.** One frame lay 500 early, and one between its two places had a wrong number. 480 good frames were zeros.

**Cause.** After an early frame all others counted as late, so their steps forward went unseen.

**Fix.** If the highest time is not passed soon, its frames were early, and the times go on from those behind them.

**Test.** `science/early_frame_and_a_bad_number_drop_all_between`.
