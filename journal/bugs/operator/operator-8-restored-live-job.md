# A restored live job neither replayed nor failed

Found by an independent tester (a model).

**How it showed.** After etcd alone was restored, a job whose input had been freed since stayed paused for ever.

**Cause.** A missing object of the journal was asked for without end.

**Fix.** Once the store has denied it for two minutes, or 10 s in a directory, the source fails with the offset. `submit` resumes the job if the objects are put back.

**Test.** `tests/bugs/operator/restored_live_job_neither_replays_nor_fails.py`.

**Going on** (K3). Checkpoints and input were deleted at once, so a snapshot of etcd rescued a live or mended job only until its next checkpoint, and the history check had been loosened to allow that.
`tests/bugs/operator/live_job_fails_after_etcd_is_restored.py` shows it, and `live/night_fails_after_etcd_is_restored.py` does for samples on workers' disks.

**Fix.** The store keeps the newer log in place of the older data. Before any deletion or release, the process copies what is new in etcd's logs to the store, at one revision, so that the cluster's log,
the journals and the map agree. `init --restored` puts back what etcd lacks. A snapshot of any age then loses only what came after the last deletion. The history check is strict again, and
`a_restored_etcd_catches_up_with_the_logs_as_they_were_at_the_last_deletion` covers large entries and two writers of copies.

**Cost.** One read of etcd and one put before each round of deletions; rounds at the same time share them. etcd scans all of the logs' keys for that read, so a rest of four times its length follows.
`rm` and `export --free` copy the logs whole. If the copy fails, [the deletion waits](operator-deletions-outrun-the-logs-copy.md).
A restore of etcd alone no longer undoes a command.

**What failed.** With the log in etcd, the leader deleted them five minutes later, or at once when one of its own puts found the store full. The script and the strict check then passed.
But a new tester (a model) showed that a feeder's full store never reached the leader, so used input filled the store and `feed` stood still for 289 s
(`operator/used_input_fills_the_store_for_five_minutes.py`), and that a new leader forgot what a cancelled job kept. That was worse, so it was undone. It could never have covered workers' disks, where five minutes of the array are 5 TB.

A checkpoint that the store itself loses is [another bug](../known/known-k4-lost-checkpoint.md).
