# `drain` exited 0 and stopped a job that did not fit on the others

**Found by** two independent testers (models), in four ways: a job with `--no-balancing`; two jobs that each fitted alone; two drains at once; one just after a move.

**Causes.** Queues were measured only for balancing, and forgotten with each run. Each job was checked alone. An approval marked nothing. A job between runs always passed.

**Fix** (`leader/leaving.rs`). Every job is measured, and a run is taken to need what the last had while it rebuilds that. Jobs are placed one after another on what the
earlier ones leave, beside the other jobs' queues. An approved worker counts as gone for 10 s. The answer waits up to 3 s for jobs whose queues are unknown or rising.

**Tests.** `tests/bugs/recovery/drain_approves_a_job_that_cannot_fit.py`, `tests/bugs/operator/drain_leaves_two_jobs_without_room.py`.

**Cost.** `drain` can take 3 s longer. For 30 s after a move, a backlog that has changed ends is counted at both.
