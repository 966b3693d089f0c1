# A full store that has lost etcd can be neither restored nor emptied

- **Found by:** A tester (a model), by running each form of `init` on a full disk.
- **How it showed:** With the store's disk full, etcd was put back from a snapshot. `init --restored` exited 1 for lack of room, and `cancel` and `rm` exited 1 since the log had gone back. Nothing was lost, and all went on once another file was deleted.
- **Promise:** "If only etcd was lost, `--restored` catches up", and "A full store still takes `cancel`, `rm` and `export --free`" (docs/backups.md).
- **Cause:** `Site::rewrite` (crates/store/src/init.rs) writes the new descriptor without `Ballast::make_way_for`, though the store has 1 MiB of ballast.
- **Test:** `tests/bugs/chores/full_store_that_has_lost_etcd_cannot_be_restored.py`.
- **Fix:** The ballast makes way for the descriptor and the new mark, as it did for the log's copy. That costs nothing.
