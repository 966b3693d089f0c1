# One lost object of a finished job hid all other jobs

- **Found by:** An independent tester (a model).
- **How it showed:** `jobs` listed nothing, and on a bucket it hung and the page never came up.
- **Cause:** Every client waited 150 s for each missing list of sinks at each refresh, and `jobs` stopped at the first error.
- **Fix:** Only a client that is about that job waits. `jobs` lists the others, names the damage and exits 1.
- **Test:** `tests/bugs/operator/lost_list_of_an_old_jobs_sinks_hides_the_other_jobs.py`.
