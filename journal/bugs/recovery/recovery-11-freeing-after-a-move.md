# `export --free` deleted output just after a move

Found by an independent tester (a model).

**How it showed.** After a drain, an export deleted an object that several workers shared, before one of them had had its part logged. Those bytes were then called saved, and were nowhere.

**Cause.** The old run's last checkpoint was committed again, with its merged manifest, under the new run. That counted as one of the two checkpoints after which the new run's first folder takes no more output.

**Fix.** Only a run's own checkpoints count.

**Test.** `an_earlier_runs_checkpoint_settles_no_output_of_the_next`.
