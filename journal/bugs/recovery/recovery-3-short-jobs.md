# Short jobs elsewhere kept competing jobs stuck

**Found by:** an independent tester (a model).

**How it showed:** Two jobs that each needed most of a worker stayed behind full queues for as long as other jobs kept ending.

**Cause:** The leader began to confirm a lack of memory afresh whenever any run ended on any worker.

**Fix:** Only runs that end on the cycle's workers count, and for at most 2 s in all. Apart from that, a job is not given up until
it has had time to try what other jobs held.

**Test:** `tests/bugs/recovery/short_jobs_put_off_making_way.py`.
