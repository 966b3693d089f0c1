# After a first restore, a backup's `objects/` cannot take the store back

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A job was removed after a backup. A restore of etcd alone caught up with that. The backup's `objects/` was then copied over the store, with the same snapshot.
  `init --restored` asked nothing, caught up again and exited 0, so the job stayed removed. With `--go-back` it said that no backup had been copied. 354aa458 also catches up.
- **Promise:** The command asks "if only `objects/` was copied over newer files" (docs/backups.md).
- **Cause:** `Copies::newest` (crates/store/src/log/copies.rs) keeps `wholes` for each key of the cluster, and a restore replaces that key. So the backup's whole copy is in another chain, and counts as `OldCopy::Gone`.
- **Test:** `tests/bugs/restores/objects_put_back_after_a_first_restore_cannot_go_back.py`.
- **Fix:** A whole copy under any key counts as a sign of a backup.
- **Cost:** If an old key's copy could not be deleted, a restore asks for `--catch-up` or `--go-back`.
