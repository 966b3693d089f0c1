# The job that filled the disk could not be got rid of

Found by an independent tester (a model).

**How it showed.** `cancel` and `export --free` found no room for their records, and `rm` wanted a `cancel` first. `status` said that no worker was up. A second tester found the same (changes 22).

**Cause.** Each of them begins with an append.

**Fix.** A log in a directory keeps four files of 128 KiB, and those three records are written over one when the disk is full. Deleting a reserve would only have fed the job. `status` names the full disk.

**Test.** `tests/bugs/operator/full_disk_job_cannot_be_cancelled_or_removed.py`, and `changes/job_that_fills_the_disk_cannot_be_removed.py`.

**Cost and limits.** 512 KiB for each store. One from an earlier version gets its reserve at its next compaction.

## Exports used up the reserve

Found by an independent tester (a model), after that fix. Freeing sinks one by one deletes nothing at first, and each took one of the four files, after which the job could be neither cancelled nor removed.

There are now twelve files of 4 KiB too, which short records take first, and the last two are only for `cancel` and `rm`. The test is
`tests/bugs/operator/freeing_exports_use_up_the_reserve_of_a_full_disk.py`. After 14 exports that free no object, only a plain export and `rm` are left.
