# A store that was moved onto its backup goes back in time when etcd is lost

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A store with etcd was moved by bringing its backup up to date with `cp -a`, and `init --moved` accepted that. Later only etcd was lost, and the backup's snapshot was put back.
  `init --restored` said that "a backup has been copied over the store", deleted the log's copy, and exited 0. Of 688 acknowledged bytes, 8 were left.
- **Promise:** "If only etcd was lost, `--restored` catches up from the log's copy among the objects, however old the snapshot is" (docs/backups.md). Acknowledged input survives.
- **Cause:** The backup's mark stays in the folder. `Marks::advance` (crates/store/src/marks.rs) lists and deletes only the 64 newest, and still records that all below were `cleared`.
  `show_a_backup` then takes the old mark for a backup that has just been copied over, however long ago it came, and `rewrite` (crates/store/src/init.rs) discards the copies.
  Copying a backup's missing files back with `cp -an`, as to repair damage, leaves the same mark. A later restore of etcd then left 800 of 61,600 bytes.
- **Fix:** Going back unasked also takes the backup's copy of the log, which the next whole copy deletes: see [a restore in doubt](../../decisions/a-restore-in-doubt-asks.md). `--moved` makes such a copy itself.
- **Test:** `tests/bugs/upkeep/store_moved_onto_its_backup_goes_back_at_a_restore.py`.
- **Cost** (by reading, not timed): `--moved` writes a whole copy of the log. A restore whose two signs disagree stops and asks.
