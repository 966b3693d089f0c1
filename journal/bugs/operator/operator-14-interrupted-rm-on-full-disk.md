# An interrupted `rm` on a full disk left the job listed as whole

Found by an independent tester (a model).

**How it showed.** `jobs` showed an ordinary cancelled job whose output was half gone.

**Cause.** On a full disk the objects were deleted before the record.

**Fix.** The record goes first, in the log's reserve.

**Test.** `tests/bugs/operator/interrupted_rm_on_full_disk_leaves_job_listed.py`.

## With the reserve spent

It was a known issue that `rm` then deleted first, as before. Sixteen `cancel`s on a disk that stays full were enough.

**Fix.** That path is deleted. The reserve's last file is only for a removal, and each removal makes it again out of one of the job's own files, before it deletes the rest. So no other writer can take that room.

**Test.** `tools/rm_with_a_spent_reserve_deletes_before_it_logs`.

**Cost.** On a disk that was already full when its store had no reserve left, `rm` exits 1 until 4 KiB are freed by other means.
