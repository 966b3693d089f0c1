# An expendable job waits for a hung listener for ever

Found by a tester (a model). 36bdd967 goes on.

**How it showed.** One antenna was dead, and one of its listeners then hung. The only job was expendable. On disks that hold about 10 s, that antenna's sink had saved nothing more after 80 s. The job was `running`, with no cause.
A job that is not expendable went on after about 18 s or less.

**Promise.** The wait for a silent listener ends by itself.

**Cause** (read). An expendable job reads through `Unnoticed`, so its block is never awaited. Its claims are not in `kept_bytes` either, so the deadline never comes. Nor does it fail, since a block that is not released is never found overwritten.

**Fix.** Such a job fails once the antenna's listeners have overwritten expendable samples from after the block that it waits for. It could no longer have finished.
Letting it give the listener up was rejected, since that decides gaps for every job.

**Cost.** A holder's status has one more field.

**Test.** `faults/expendable_job_waits_for_a_hung_listener_for_ever`.
