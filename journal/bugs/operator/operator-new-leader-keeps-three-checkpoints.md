# A new leader kept three checkpoints of a live job

- **Found by:** An independent tester (a model). It came with [the spare checkpoint](../known/known-k4-lost-checkpoint.md), and was in no release.
- **How it showed:** After a restart, a store with room for one more checkpoint filled up, and the job stayed paused with its backlog.
- **Cause:** What the spare checkpoint had made needless was only in the memory of the leader that committed it.
- **Fix:** The new leader has read that checkpoint's manifests to start the run. They say which objects it needs, so the earlier ones go at the first commit.
- **Test:** `tests/bugs/operator/first_checkpoint_after_a_restart_frees_nothing.py`.
- **Limits:** Input is freed at the second commit. So are old checkpoints, if the run began from a light checkpoint before the manifests had been read.
