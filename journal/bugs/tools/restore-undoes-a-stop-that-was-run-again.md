# A restore undoes a `stop` that was run again

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** `kahn stop` was killed while the bucket refused puts. Run again, it exited 0 with "the stop is recorded". After etcd was lost and restored, the job had no stop, and nothing warned.
- **Promise:** "The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md).
- **Cause:** `Client::try_commit` copies the log only if it has appended. The second `stop` finds its change there, and unlike `cancel` does not call `confirm_changes`.
  Nor does a first `stop` copy the ends that it gives to live streams.
- **Fix:** [The same rule](../tools/restore-moves-the-position-that-set-has-printed.md) as for `set`.
- **Cost:** With etcd, `stop` of a job that has already ended now needs a store that takes a put.
- **Test:** `tests/bugs/tools/restore_undoes_a_stop_that_was_run_again.py`.
