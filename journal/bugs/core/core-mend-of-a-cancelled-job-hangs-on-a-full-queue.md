# The mend of a cancelled job hung on an artificial deadlock

Found by an independent tester (a model). It came with the run that only repeats, and was never released.

- **How it showed:** `submit --mend` of a cancelled job with a long delay line was refused after 60 s. `why` showed a cycle with a full queue, and free memory.
- **Cause:** A sink with nothing to repeat is parked, and so sends no inquiry. The cycle was then one that no sink waits on, and grew only from the discretionary part.
  But the job comes to a stand only once the backlog is written again.
- **Fix:** In such a run a process fires only if it is needed, so every cycle is claimed as needed.
- **Test:** `tests/bugs/core/mend_of_a_cancelled_job_hangs_on_a_full_queue.py`.
- **Not covered:** By reading, a starved queue with no cycle also grows only for a sink that waits. No case of that has been shown in such a run. The mend would be refused after 60 s.
