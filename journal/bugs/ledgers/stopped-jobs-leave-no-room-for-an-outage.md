# A stopped job leaves a night no room for an outage

**Found by** a tester (a model).

**How it showed.** A job was cancelled, and a night read the same antennas, on disks that held 45 s. MinIO was paused for 30 s, while etcd and the workers were well.
The night's last 6 s of that became zeros. With the job removed, nothing was lost.

**Promise.** "A stopped job's later samples give way to a running job's" (`docs/promises.md`). A stopped job "keeps what had been heard when it stopped, and a few seconds more" (`docs/live.md`).

**Cause.** Read. `Array::review_halts` makes a hole of 30 s only when 45 s of room are left, however large the disks are. A hole needs the log, and S3 for `prepare_to_free`.
So beside a cancelled or failed job, disks of many hours ride out 45 to 75 s of an outage. By reading, the same holds for a listener that is cut off.

**Fix.** A hole no longer waits for the store's copy of the logs, so it needs only etcd.

**Cost.** If etcd is then restored without that hole, the resumed job waits there for `give-up`.

**Left.** Beside a stopped job, an outage of etcd still has only 45 to 75 s. Giving way at half of a disk would delete samples for an outage that may never come.
Holders that overwrite by themselves would need a resumed job to find out what is gone from holders that may not yet know of its resumption. Neither was built.

**Test.** `ledgers/cancelled_job_makes_a_short_outage_cost_samples`.
