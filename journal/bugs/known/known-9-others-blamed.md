# Other jobs were blamed for a lost worker

**Found by:** an independent tester (a model).

**How it showed:** A job that fitted on no worker that was left "does not fit beside the other jobs".

**Cause:** Any failed plan on a shared worker had that cause.

**Fix:** That cause is given only if the job would fit on the same workers alone.

**Test:** `tests/bugs/known/lost_worker_is_blamed_on_other_jobs.py`.
