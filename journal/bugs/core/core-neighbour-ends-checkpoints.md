# A tiny neighbour ended an overdrawn job's checkpoints

**Found by:** an independent tester (a model).

**How it showed:** A job that had started overdrawn took no checkpoint once another job ran on one of its workers. This came with
the refusal of checkpoints that cannot be restored.

**Cause:** That refusal planned the restore beside the other jobs, where no overdraft is allowed.

**Fix:** It plans as if the job were alone, since a restore only waits for others, and refuses only if the tokens are what does
not fit.

**Test:** `tests/bugs/core/small_neighbour_ends_an_overdrawn_jobs_checkpoints.py`.

**Notes:** Still open: a lasting refusal is only a warning in the leader's log.
