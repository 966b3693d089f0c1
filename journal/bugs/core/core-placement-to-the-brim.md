# A mend, a kill or a resume stranded a job that fitted

**Found by:** an independent tester (a model).

**How it showed:** With a backlog in a quarter of its workers' memory, a mended job was `out_of_memory`, and one that lost a worker
was `paused` for good.

**Cause:** Placement filled a worker by an estimate that leaves out its connections and what a firing takes. The exact count then
found it a little over, and the only other tries used smaller estimates.

**Fix:** The processes are placed again, up to four times, with each worker's memory less what it was seen to need besides.

**Test:** `tests/bugs/core/mend_runs_a_job_out_of_memory.py` and `kill_pauses_a_job_that_the_rest_can_hold.py`.
