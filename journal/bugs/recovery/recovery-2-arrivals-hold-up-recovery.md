# Workers that kept joining held a recovery up without end

**Found by** an independent tester (a model). The leader and one more worker froze while a fresh worker joined every 2 s.
The job saved nothing for as long as that went on, and was `running` and `healthy` with no cause.

**Cause.** A new leader waited for missing reports until 3 s after the latest arrival of *any* worker. Placement waited in the same way.

**Fix.** Only the first greeting of one of the run's own workers puts the deadline off, and only in a leader's first 30 s (`leader/arrivals.rs`).
A job that has lost most of its workers waits at most 3 s for a growing cluster. A new job still waits while the cluster grows, but a worker
that restarts again and again does not count as growth. A wait of over 4 s is logged with its cause (`job/attendance.rs`).

**What failed.** At first that cause counted as a job that this leader cannot run, so it invited others to take over. The drill of 400 workers caught it.

**Tests.** `tests/bugs/recovery/arrivals_hold_up_recovery.py`, and those in `arrivals.rs`.

**Cost.** After a power cut a job may start on the first half of its machines, and move when the rest have come.
