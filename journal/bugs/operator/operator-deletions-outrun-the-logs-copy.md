# Deletions went ahead when the log's copy had failed

- **Found by:** A model, reading how the promise in `docs/backups.md` had been weakened.
- **How it showed:** A bucket failed the puts of the copies for some seconds. After a restore of etcd, the live job's checkpoint was gone. A `cancel` on a full bucket was undone by a restore, unnoticed.
- **Cause:** A full store must get its room back, so any failure of the copy was ignored, and so was a mark that found no room.
- **Fix:** A job frees nothing until the copy is stored. The store keeps eight pieces of ballast, which are deleted one by one until a copy or a command's mark fits, and put back after the next deletion.
  Only what a user has given up (`rm`, `export --free`) goes with no copy, and only on a store that is still full; the copy then follows. `feed`, `capture` and the commands that lead to no room wait for their marks.
  A full directory was taken for an outage, and now counts as full.
- **Test:** `tests/bugs/operator/deletions_outrun_the_logs_copy.py` and `full_disk_with_etcd_frees_without_a_copy.py`.
- **Cost:** 1 MiB in the store, or twice the log's size. A bucket that is past its quota by more than that keeps the last round of a job's garbage until the user makes room.
- **Limit:** A store that takes no put even then can hold no witness of a `cancel`, `rm` or `export --free`. They warn, since refusing them would leave no way out.

Expected to fail, for what is left: `operator/cancel_on_a_store_that_takes_no_write_is_undone`.
