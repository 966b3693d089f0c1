# A spare without S3 keeps a backlog on the disks

**Found by** a tester (a model).

**How it showed.** An idle spare was cut off from S3. A cancelled job's backlog stayed on the disks, and the next night was all zeros, though three workers reached S3.

**Promise.** `docs/live.md`: a stopped job's samples give way, or move to the store, when another job needs the room.

**Cause.** Read. Only the holder that logs gaps moves backlogs. Logging needs only etcd, so it keeps that duty while its puts fail.

**Fix.** One more worker of the map tries in each period, in turn. It stops once another has made its step first.

**Cost.** Some blocks are stored twice, under one name.

**Test.** `halts/spare_without_s3_keeps_a_backlog_on_the_disks`.
