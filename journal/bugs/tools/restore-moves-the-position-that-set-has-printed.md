# A restore moves the position that `set` has printed

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** `kahn set` printed "from token 1313 on" and exited 0. etcd and the worker were then lost. After the restore, the change was made at token 1276.
- **Promise:** "Every replay makes the change there too" (docs/changes.md), and the log's copy "has all that a command or `feed --acks` has acknowledged" (docs/backups.md).
- **Cause:** `set` copies the log after its request. The leader appends the position later, and `Set::run` prints that with no further copy. It is at risk until the leader next frees something.
- **Fix:** `set`, `stop` and every submission run within `Client::acknowledged`, which copies the logs after the command's work and before its last words, whoever has appended.
- **Cost:** With etcd, one more read of the logs and one small put for each such command. `set` prints its lines together, at its end.
- **Test:** `tests/bugs/tools/restore_moves_the_position_that_set_has_printed.py`.
