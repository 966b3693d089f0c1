# A snapshot of a copy's etcd makes the original forget what it had acknowledged

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A backup was tried out with an etcd of its own. When the original lost its etcd, a snapshot of the copy's was put back by mistake. `init --restored --take-over` exited 0 with no warning,
  and all input since the backup was gone. The original's own snapshot, put back next, was said to have "caught up", and did not bring it back.
- **Promise:** "If only etcd was lost, `--restored` catches up ... The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md). A snapshot of another history is otherwise refused.
- **Cause:** `kinship` (crates/store/src/log/restores.rs) calls the log's copy `Outdated` whenever the snapshot has been through more restores. It does not ask whether the copy goes beyond the point
  that the first of those went on from, as it does the other way round. So `rewrite` (crates/store/src/init.rs) finds no lead, and `begin_anew` deletes the only record of the later input.
- **Fix:** One test, `is_within`, now serves both ways round. So that snapshot is of another history, and is refused.
- **Cost:** Objects that go beyond the point to which a restore went back are refused beside the restored etcd, until their copies of the log are deleted.
- **Test:** `tests/bugs/upkeep/snapshot_of_a_copys_etcd_makes_the_original_forget.py`.
