# One worker without S3 keeps a stopped job's samples from giving way

**Found by** a tester (a model).

**How it showed.** A job was cancelled, and a night read the same antennas. An idle spare was cut off from S3, and all else was well.
The disks filled, and the night was zeros from then to its end. Only that spare's own log said why. With its link whole, nothing was lost.

**Promise.** "A stopped job's later samples give way to a running job's", and faults that hit only other workers cost a job at most 4 s (`docs/promises.md`).

**Cause.** Read, and the spare's log agrees. Only the holder that logs gaps reviews halts (`keep_reviewing_halts`), and that is a spare if there is one. Logging needs only etcd, so it keeps the duty.
But `tell_next_hole` calls `prepare_to_free`, which puts to S3 and fails each time.

**Fix.** [Holes need only etcd](stopped-jobs-leave-no-room-for-an-outage.md), which has the cost. A backlog is moved by [other workers in turn](nobody-takes-over-a-stopped-job-while-a-night-waits.md).

**Test.** `ledgers/spare_without_s3_keeps_a_cancelled_job_from_giving_way`.
