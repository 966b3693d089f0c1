# Slow deletes keep a restore from going back

- **Found by:** A tester (a model), by reading; then shown with a script. 36bdd967 does not have it.
- **How it showed:** After a backup, the wrong input was fed while the bucket's deletes took seconds. The whole backup and its snapshot were put back. `init --restored --take-over` caught up, so the input stayed and its stream had ended.
  One failed delete during an `rm` did the same: the backup was back, and its job was not.
- **Promise:** "To go back in time, put back the snapshot and the whole directory or prefix of one backup" (docs/backups.md).
- **Cause:** `Marks::show_a_backup` takes an old mark for a backup's only if it is below `cleared` in the log's copy. `count_up` waits a second at most for the delete that raises that, so the command's copy can come first.
- **Fix:** A failed delete leaves the very same objects, so [the restore asks](../../decisions/a-restore-in-doubt-asks.md). The script now follows that advice, and checks that the refusal changed nothing.
- **Cost:** A second command, in that case only.
- **Test:** `tests/bugs/tools/slow_deletes_keep_a_restore_from_going_back.py`.
