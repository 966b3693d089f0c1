# A job that was out of memory stayed `running`, beside a sink that had ended

- **Found by:** An independent tester (a model), as a regression of `journal/bugs/known/known-unchecked-replays.md`.
- **How it showed:** Behind a fork of a user's stage, one sink ended and a backlog then filled the worker. The job never stopped.
- **Cause:** Such an ending is logged only with a later checkpoint, which the backlog prevented. A job is out of memory once all its running sinks are held, and the leader took that list from the log.
- **Fix:** The judgement leaves out the sinks that have ended in this run.
- **Test:** `tests/bugs/core/ended_branch_hides_out_of_memory.py`.
- **Cost:** The ending is still not logged, so that sink is replayed when the job is resumed.
