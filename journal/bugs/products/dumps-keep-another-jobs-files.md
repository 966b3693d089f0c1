# `dumps` presented another job's samples

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Two jobs dumped the same block into one directory. The second command exited 0, and printed a folder with the first job's samples.

**Cause:** A folder is named only for its time, and any file that existed was skipped.

**Fix:** A file that is there must equal what the job would write, or the whole dump is refused. Replacing it was the other option, but it may be the only copy of the other job's samples. The directories of `dawn` and `follow` have a label, so they skip as before.

**Test:** `tests/bugs/products/dumps_keep_another_jobs_files.py`.

**Cost:** `dumps` reads every dump again each time it is run.
