# A copy of a store took over the original's written file

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** The copy's job added its own input to the file, and the original's job could not finish.
- **Cause:** The label named the job and its run, and a copy has the same job.
- **Fix:** The label also names the store: its location, its directory's inode and its etcd servers. A run that shares none of these waits, and names the label to delete.
- **Test:** `tests/bugs/operator/copy_of_a_store_takes_over_the_originals_file.py`.
- **Cost:** A store with its own log that is moved to another file system is a copy, so its labels must be deleted.
- **At the original's path,** a copy passed for a store that was restored in place. The location now counts only where `kahn init` has adopted the store: with `--restored`, or as every copy of a store with etcd must be.
  The test is `operator/copy_at_the_same_path_takes_over_the_originals_file.py`. So a backup that is put back without `--restored` now waits, and names the label.
- **A file system's snapshot** has the original's inodes, which no longer count while the original is in sight on another device (`operator/snapshot_beside_the_original_takes_its_file.py`).
- **What is left:** A snapshot that is mounted in the original's place is the same in every byte, inode and path, and device numbers don't outlast a mount. So no fix is possible, and run numbers alone decide.
  `operator/snapshot_in_the_originals_place_adds_to_its_file.py` shows it, and is expected to fail.
  A second reader (a model) agrees: that image is also just what the original is when it is mounted again after a reboot, and must then go on by itself.
- **A copy that ran first** made the file and took the label, so the original was the one that waited. A job that came with a copy now makes no file until `init --restored`. The test is `operator/copy_that_runs_first_takes_the_file.py`.
  A backup that is restored beside the original has had that command, and still could (`operator/restored_backup_that_runs_first_takes_the_file.py`). Making every restored job wait would hold up the usual restore.
  But that keeps the original's place or its etcd. A restore that has neither now counts as a copy for this, until a second `--restored`. The cost is that command, after the loss of both.
