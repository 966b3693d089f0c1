# A restore of etcd loses all that was captured for a job that is not running

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A capture journalled 20 s for a job that waited for workers, and `status` showed them as durable and `confirmed`. After etcd was lost and restored, 0 s were left.
  Nothing bounds that: it is all since the last command. Beside a running job, 0.1 s was lost.
- **Promise:** Live input goes into "a durable journal", and "goes on while the job is paused" (docs/live.md). After the loss of etcd, "a running job repeats its last few seconds" (docs/backups.md).
  That page promises only what a command or `feed --acks` has acknowledged, and a capture acknowledges nothing. But its samples cannot be had again, and no page warns of this.
- **Cause:** The logs are copied only before a deletion or an acknowledgement. `Capture::run` (crates/kahn/src/commands/live/capture.rs) calls `confirm_input` only at its end.
  So does `feed` without `--acks` (crates/ingest/src/feed/mod.rs; read only). A job that waits, is paused or has failed deletes nothing.
- **Fix:** `capture` and `feed` copy the logs every 3 s while they append (`Store::copying_logs`).
- **Cost:** With etcd, one read of the logs' changes and one small put every 3 s for each of them, and a whole copy at first and every 65th time.
- **Test:** `tests/bugs/upkeep/restore_loses_all_that_was_captured_for_a_waiting_job.py`.
