# A resumed job deleted the file of a job that had replaced its own

**Found by** an independent tester (a model).

**How it showed.** Two jobs with `replace = true` had one path. The first was cancelled before its first checkpoint, the second finished, and the first was submitted again. It deleted the second's result.

**Cause.** With no checkpoint, the job could not know that it had already had its one deletion.

**Fix.** A label lists the last 64 jobs that had the file before. A job that finds itself there fails.

**Test.** `clients/resumed_job_deletes_a_file_that_was_taken_over`.
