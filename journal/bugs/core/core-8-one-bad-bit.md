# One bad bit on the spill disk stopped the job as out of memory

**Found by:** an independent tester (a model).

**How it showed:** The job restarted, needed the disk at once, and was given up 1.4 s later.

**Cause:** Any error withheld the disk for 10 s, and a job is given up after 1 s.

**Fix:** A first error withholds it only until the next offer. The rest doubles with each further one, up to 10 s.

**Test:** `tests/bugs/core/one_bad_spilled_byte_stops_the_job.py`.
