# A restore of etcd loses what a failed `feed` has called durable

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A producer wrote 4 MiB and was killed. `feed` exited 1 with "what it wrote is durable". Only etcd was lost, and after `init --restored` the source had 0 bytes.
  That happens in a pipe and with `-- COMMAND`. 354aa458 keeps the pipe's bytes, and loses the command's.
- **Promise:** "The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md).
- **Cause:** `Feed::run` (crates/kahn/src/commands/live/feed.rs) returns the error of `left_open` before it comes to `confirm_input`.
- **Test:** `tests/bugs/restores/restore_loses_what_a_failed_feed_has_called_durable.py`.
- **Fix:** A producer's failure is reported only after the input is confirmed.
- **Cost** (by reading, not timed): With etcd, `feed` reports a producer's failure only once the store has taken a copy of the log.
