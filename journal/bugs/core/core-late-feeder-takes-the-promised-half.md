# A late feeder ran a job that fits out of memory

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A generator forks to a monitor, and to a join with a live source that starts 8 s late. The queue before the join grew to 151 MiB of a worker's 256. A deadlock then needed 80, and the job was `out_of_memory`.

**Cause:** A starved queue could take three quarters of the budget, and tokens cannot be taken back.

**Fix:** A queue whose reader waits for a quiet source has a claim of its own. While its worker has any queue on a cycle, such queues together get no more than the discretionary part. They are counted apart from
other grants, or a large needed backlog would keep the smallest starved queue from growing.

| option | why not |
| --- | --- |
| call it a loan, and run again without | A checkpoint saves the starved backlog before long, and the next run starts with it |
| cap every starved queue | One whose reader is only busy would hold its sink for 30 s, and then take the memory anyway |
| cap it with no cycle too | No deadlock can then want the memory, and the sink would wait for nothing |

**Tests:** `deadlocks/late_feeder_runs_a_job_that_fits_out_of_memory`, and `queues_that_wait_for_a_quiet_source_leave_the_promised_half_while_a_deadlock_could_want_it`.

**Cost:** Beside a cycle, and with no disk, a sink behind a quiet source stalls once 57 MiB wait on a worker of 256, where it did at 151. It goes on with the source. The simulator's check of starvation now allows for that.

**Left:** A queue whose reader is busy can still take three quarters, since nothing tells it from one that is needed.
