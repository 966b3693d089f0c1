# A late put of a mark makes a restore give up acknowledged input

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A gateway held one put of a mark, and the command's next try succeeded. After etcd's snapshot, 24 bytes were acknowledged, and then the first put landed.
  Only etcd was lost. `init --restored --take-over` asked nothing, said that a backup had been copied over the store, and exited 0. The source had 0 bytes. 354aa458 does the same.
- **Promise:** "If only etcd was lost, `--restored` catches up from the log's copy", which "has all that a command or `feed --acks` has acknowledged" (docs/backups.md).
- **Cause:** `direction` (crates/store/src/log/backups.rs) takes `OldMark::Back` for proof of a backup, even with `OldCopy::Gone`. A put that lands after its key's delete brings the mark back too, until the next mark is made.
- **Fix:** A mark is no proof by itself. Going back unasked also takes the backup's copy of the log: see [a restore in doubt](../../decisions/a-restore-in-doubt-asks.md).
- **Test:** `tests/bugs/restores/late_put_of_a_mark_makes_a_restore_give_up_input.py`.
- **Cost** (by reading, not timed): Where the two signs disagree, a restore stops and asks for `--catch-up` or `--go-back`.
