# A job was refused while the only worker large enough was busy

**Found by:** an independent tester (a model).

**How it showed:** It stopped as out of memory, where it should have waited. This came with the change that blames other jobs only
if the job would fit alone.

**Cause:** That was judged on the usual workers and on those with most free memory, and a busy large worker is neither.

**Fix:** Before a job is refused, it is planned on the largest workers too.

**Test:** `tests/bugs/core/job_is_refused_while_the_large_worker_is_busy.py`.
