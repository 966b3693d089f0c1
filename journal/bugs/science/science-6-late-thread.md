# A late thread made Y play as X

**Found by** an independent tester (a model).

**How it showed.** With thread 0 lacking its first 20 frames, an antenna's Y was correlated as its X, or the file was refused. So it was with threads in runs of 16 frames or more.

**Cause.** The survey of threads ended once those that it had met had 16 frames each.

**Fix.** A thread also counts if three of its frames follow each other at either end of the file or at one of 32 places, valid or not. If the chosen thread has no valid frame, the file is refused.

**Test.** `a_thread_that_starts_late_or_comes_in_runs_is_still_the_first`, `tests/bugs/science/late_thread_swaps_the_polarisation.py`.

**Cost.** `recording` has version 3, so a job that plays one cannot be resumed across the upgrade. A thread that is absent from all of those places still goes unseen.
