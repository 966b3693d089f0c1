# A full store that has a backup of hard links refuses `rm`

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A directory store was copied with `cp -al`. A later job saved output, and the disk filled up. Each `rm` of that job exited 1, and freed nothing. With 354aa458 it succeeds.
- **Promise:** "A full store still takes `cancel`, `rm` and `export --free`" (docs/backups.md).
- **Cause:** `Staged::write_over` refuses a file of the reserve that a copy shares, and `Reserve::refill` replaces only missing ones. So the store has no reserve that it can use, and `Client::forget` no longer deletes objects first.
- **Fix:** A writer that opens the store, a feeder or capture as it starts, or a leader that compacts the log, makes anew the reserve's files that a copy shares.
- **Left:** If none has started since the backup, `rm` on a full disk exits 1. But then the backup shares every object, so it would free nothing.
- **Test:** `tests/bugs/restores/full_store_with_a_linked_backup_refuses_rm.py`, and `fed_store_with_a_linked_backup_refuses_rm.py` beside it.
- **Cost** (by reading, not timed): After each backup of hard links, the reserve is written once more, and so takes its room twice.
