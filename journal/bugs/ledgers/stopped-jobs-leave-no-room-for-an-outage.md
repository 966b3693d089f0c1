# A stopped job leaves a night no room for an outage

**Found by** a tester (a model).

**How it showed.** A job was cancelled, and a night read the same antennas, on disks that held 45 s. MinIO was paused for 30 s, while etcd and the workers were well.
The night's last 6 s of that became zeros. With the job removed, nothing was lost.

**Promise.** "A stopped job's later samples give way to a running job's" (`docs/promises.md`). A stopped job "keeps what had been heard when it stopped, and a few seconds more" (`docs/live.md`).

**Cause.** Read. `Array::review_halts` makes a hole of 30 s only when 45 s of room are left, however large the disks are. A hole needs the log, and S3 for `prepare_to_free`.
So beside a cancelled or failed job, disks of many hours ride out 45 to 75 s of an outage. By reading, the same holds for a listener that is cut off.

**Suggested fix.** Give way far sooner, as when half of the room is left. Or let holders overwrite what lies beyond a placed halt when they must, and tell of it before the job reads again.

**Test.** `ledgers/cancelled_job_makes_a_short_outage_cost_samples`.
