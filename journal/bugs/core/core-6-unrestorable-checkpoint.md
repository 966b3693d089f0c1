# One kill turned a healthy job into `out_of_memory`

**Found by:** an independent tester (a model).

**How it showed:** Five branches shared 100 MiB on a worker a quarter full. After a kill, the checkpoint needed 481 MiB of a like
worker's 454.

**Cause:** A checkpoint saves a shared token once for each queue, and was committed whatever it would take to restore.

**Fix:** The leader plans a restore of each heavy checkpoint on the run's own workers, and abandons it if that fails. It tries
again when the backlog has fallen, or after a rest that doubles.

**Test:** `a_checkpoint_that_could_not_be_restored_is_not_committed`, and
`tests/bugs/core/kill_turns_healthy_job_out_of_memory.py`.

**Notes:** Saving a shared token once would be better, and needs a new format. Cost: while such a backlog stands there is no new
checkpoint, so a recovery replays more, live input is kept, and a mend is refused. An abandoned checkpoint's objects stay until
the next commit. One that an older version committed still needs a larger worker.
