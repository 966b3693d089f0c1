# A copy of a store took over the original's written file

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** The copy's job added its own input to the file, and the original's job could not finish.
- **Cause:** The label named the job and its run, and a copy has the same job.
- **Fix:** The label also names the store: its location, its directory's inode and its etcd servers. A run that shares none of these waits, and names the label to delete.
- **Test:** `tests/bugs/operator/copy_of_a_store_takes_over_the_originals_file.py`.
- **Cost:** A store with its own log that is moved to another file system is a copy, so its labels must be deleted.
- **What is left:** A copy that has one of those names cannot be told from a store that was restored in place: a file system's snapshot, or a bucket of the same name on another server.
  Run numbers alone then decide. An id in the descriptor would be copied with it.
  `tests/bugs/operator/copy_at_the_same_path_takes_over_the_originals_file.py` shows it, and is expected to fail.
