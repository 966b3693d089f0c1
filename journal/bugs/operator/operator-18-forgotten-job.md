# A job that a restore had forgotten could not be removed

Found by an independent tester (a model).

**How it showed.** `rm` said that there was no such job, and nothing listed its objects.

**Cause.** Only the log's folders were known.

**Fix.** `init --restored` lists the store's folders, and records those that no job has. `jobs` names them, and only `rm` of that name deletes them.

**Test.** `a_job_that_a_restore_has_forgotten_is_removed_only_by_name`.
