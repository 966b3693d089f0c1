# Starting a smaller worker stopped a healthy job as `out_of_memory`

**Found by** an independent tester (a model). A group with a backlog of 100 MiB was moved to a newcomer of 64 MiB.

**Cause.** Moves were judged by reservations and by the checkpoint's tokens. A checkpoint leaves out a backlog that can be written again.

**Fix.** The leader keeps each process's measured queues across runs (`job/queued.rs`). A move for newcomers or for balance is made only if every worker that
gains processes has room for them (`job/room.rs`), and a recovery prefers spares that have. A backlog that grows only after a move goes back to
[a larger worker](recovery-larger-worker-is-ignored.md).

**Test.** `tests/bugs/recovery/small_newcomer_runs_a_job_out_of_memory.py`.
