# The advice to finish an `rm` deleted the next job of that name

- **Found by:** A tester (a model).
- **How it showed:** `kahn jobs` said that `kahn rm night` would delete a removed job's objects. It deleted the next night.
- **Cause:** The advice had the job's name, which is free for another as soon as the removal is logged.
- **Fix:** The advice, there and in `rm`'s own error, has the folder's name, such as `night-0906dff46aa442f6`. `rm` takes that, and then deletes only remains. Leaving the advice out while a job has the name would not help one who follows it later.
- **Test:** `the_remains_of_a_job_are_removed_without_the_next_of_its_name`; `operator/advice_to_finish_an_rm_deletes_the_next_job_of_that_name`.
- **Cost:** None.
