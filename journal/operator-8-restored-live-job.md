# A restored live job neither replayed nor failed

Found by an independent tester (a model).

**How it showed.** After etcd alone was restored, a job whose input had been freed since stayed paused for ever.

**Cause.** A missing object of the journal was asked for without end.

**Fix.** Once the store has denied it for two minutes, or 10 s in a directory, the source fails with the offset. `submit` resumes the job if the objects are put back.

**Test.** `tests/bugs/operator/restored_live_job_neither_replays_nor_fails.py`.

**Cost and limits.** Checkpoints and input are still freed at once, so a backup of etcd alone rescues a live job only until its next checkpoint.
