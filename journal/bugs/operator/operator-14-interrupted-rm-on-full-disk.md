# An interrupted `rm` on a full disk left the job listed as whole

Found by an independent tester (a model).

**How it showed.** `jobs` showed an ordinary cancelled job whose output was half gone.

**Cause.** On a full disk the objects were deleted before the record.

**Fix.** The record goes first, in the log's reserve.

**Test.** `tests/bugs/operator/interrupted_rm_on_full_disk_leaves_job_listed.py`.

**Cost and limits.** With no reserve left, `rm` tries for 15 s and then deletes first, as before.
