# A backup that is taken after an `rm` does not take the store back

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A fed job was removed, and the store was backed up. Another job was then removed by mistake. The whole backup was copied over the store, and its snapshot put back.
  `init --restored --take-over` asked nothing, caught up and exited 0, so the second job stayed removed.
- **Promise:** "To go back in time, put back the snapshot and the whole directory or prefix of one backup" (docs/backups.md).
- **Cause:** `rm` makes its whole copy of the logs before it deletes the job's journal logs, and only adds to that copy afterwards. So the backup's copy has logs that its snapshot lacks.
  `is_old` in `Copies::lead` (crates/store/src/log/copies.rs) takes those for later work, and reports `OldCopy::Gone`. Since 84ea0715 that outweighs a mark that is back.
- **Test:** `tests/bugs/chores/backup_taken_after_an_rm_does_not_go_back.py`.
- **Fix:** A whole copy's age is judged by its count of marks, and by the logs that the snapshot has too.
- **Cost:** A later copy whose only news is a new log, with no mark yet, passes for an old one. A restore may then ask needlessly.
