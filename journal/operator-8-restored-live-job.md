# A restored live job neither replayed nor failed

Found by an independent tester (a model).

**How it showed.** After etcd alone was restored, a job whose input had been freed since stayed paused for ever.

**Cause.** A missing object of the journal was asked for without end.

**Fix.** Once the store has denied it for two minutes, or 10 s in a directory, the source fails with the offset. `submit` resumes the job if the objects are put back.

**Test.** `tests/bugs/operator/restored_live_job_neither_replays_nor_fails.py`.

**Going on** (K3). Checkpoints and input were deleted at once, so a snapshot of etcd rescued a live or mended job only until its next checkpoint, and the history check had been loosened to allow that.
`tests/bugs/operator/live_job_fails_after_etcd_is_restored.py` shows it, and is expected to fail.

**What failed.** With the log in etcd, the leader deleted them five minutes later, or at once when one of its own puts found the store full. The script and the strict check then passed.
But a new tester (a model) showed that a feeder's full store never reached the leader, so used input filled the store and `feed` stood still for 289 s
(`operator/used_input_fills_the_store_for_five_minutes.py`), and that a new leader forgot what a cancelled job kept. That was worse, so it was undone, and the check is as loose as at df82f81.
Another try must tell the leader whenever any process finds the store full.

**Still open.** Samples on workers' disks could not be kept so: five minutes of the array are 5 TB there, and disks that fill lose live samples.
A checkpoint that the store loses is still fatal once input has been freed (K4, `operator/live_job_fails_without_its_checkpoint.py`). The log names only the last, and falling back to an earlier one across settings and mends was not attempted.
