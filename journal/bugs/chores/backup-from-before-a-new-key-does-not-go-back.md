# A whole backup from before a new key does not take the store back

- **Found by:** A tester (a model), with random series of backups, restores and moves.
- **How it showed:** After a backup the store got a new key, by `--new-key`, `--moved` or `--restored`, and a job was removed by mistake. The whole backup was copied over the store, and its snapshot put back.
  `init --restored --take-over` asked nothing, caught up and exited 0, so the job stayed removed. 36bdd967 goes back.
- **Promise:** "To go back in time, put back the snapshot and the whole directory or prefix of one backup" (docs/backups.md).
- **Cause:** `Copies::newest` (crates/store/src/log/copies.rs) keeps `wholes` for each key, so the backup's whole copy is in another chain and counts as `OldCopy::Gone`.
  That is [known for `objects/` alone](../restores/objects-put-back-after-a-first-restore-cannot-go-back.md). Since 84ea0715 `Gone` also outweighs a mark that is back, so it now hits whole backups.
- **Test:** `tests/bugs/chores/backup_from_before_a_new_key_does_not_go_back.py`.
- **Fix:** That of [`objects/` put back after a first restore](../restores/objects-put-back-after-a-first-restore-cannot-go-back.md), at its cost.
- **Tried:** Asking whenever the mark is back, also if the copy seems gone. `upkeep/store_moved_onto_its_backup_goes_back_at_a_restore` then asks needlessly.
