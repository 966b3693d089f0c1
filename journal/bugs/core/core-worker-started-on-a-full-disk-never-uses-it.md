# A worker that started on a full disk never used it

**Found by:** an independent tester (a model).

**How it showed:** A worker with no `--disk-size` started while other files filled its file system. They were deleted, but a job
with a spilled backlog waited for good, since its disks were "full or failing".

**Cause:** The default size was four fifths of the room at the start, which was none.

**Fix:** It is four fifths of the most room that there has been since the start. Antennas' samples have the same limit.

**Test:** `tests/bugs/core/worker_started_on_a_full_disk_never_uses_it.py`.
