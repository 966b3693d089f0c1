# A backup in the original's place, with a new etcd, made no file

- **Found by:** An independent tester (a model), given [the fix that caused it](operator-copy-takes-written-file.md) to break.
- **How it showed:** After the loss of a store and its etcd, the backup was put back at the same path and the snapshot at a new address. A `write_file` then waited for the `init --restored` that had just been run.
- **Cause:** "The original's place" was judged by inode, or by the descriptor's date in a bucket. No backup has those.
- **Fix:** The location that etcd has recorded counts too. A bucket must also be reached at an address that etcd lists, since its name says nothing of its server.
- **Test:** `tests/bugs/operator/backup_put_back_in_place_with_a_new_etcd_makes_no_file.py`, and `bucket_put_back_with_a_new_etcd_makes_no_file.py`, which also holds a namesake on another server back.
- **Limit:** A backup at the same path on another machine passes for one in the original's place.

Expected to fail, for what is left: `operator/backup_at_the_same_path_elsewhere_takes_the_originals_file`.
