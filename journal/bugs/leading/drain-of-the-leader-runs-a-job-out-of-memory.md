# A drain of the only worker that could lead stopped a job

- **Found by:** A tester (a model).
- **How it showed:** A job of 27,000 processes ran on two small workers, and a large, idle one led. `drain` of that one exited 0, and the job stopped as `out_of_memory`.
- **Cause:** The check counted only processes and backlogs, and not the memory that the next leader needs for the network.
- **Fix:** A drain is refused if no worker that stays could hold some job's network.
- **Test:** `tests/bugs/plans/drain_of_the_leader_runs_a_job_out_of_memory.py`.
- **Cost:** None.
- **What is left:** If the next leader is large enough but its runs hold the memory, the job still restarts to make room.
