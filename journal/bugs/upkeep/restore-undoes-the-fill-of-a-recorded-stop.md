# A restore of etcd undoes the fill of a recorded stop

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** With no worker up, `kahn stop --fill-gaps` exited 0: the job "finishes when it next runs". etcd was then lost, and restored from an older snapshot.
  The job's streams were open again, and it waited for the short one with no end.
- **Promise:** "The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md). Its exception is a stop that was cut short and run again, which this was not.
- **Cause:** `Stop::run` (crates/kahn/src/commands/stop.rs) confirms only its request. It then ends and fills the streams in the journal's logs, and exits with no `confirm_changes`.
- **Fix:** [The same rule](../tools/restore-moves-the-position-that-set-has-printed.md) as for `set`.
- **Test:** `tests/bugs/upkeep/restore_undoes_the_fill_of_a_recorded_stop.py`.
- **Cost** (by reading, not timed): With etcd, one more read of the logs and one small put for each `stop`, which does not exit 0 until the store has taken that.
