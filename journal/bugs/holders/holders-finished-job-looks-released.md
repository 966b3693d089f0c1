# A job that finished early made whole disks look old

Found by an independent tester (a model). A `slice` ended a job long before its `samples`, one worker was down for over two minutes, and then all restarted.
The night beside it paused with "no holder has a copy". The fix in [live-12](../live/live-12-three-empty-disks.md) brought this in.

**Cause.** How far a job's gaps were logged counted as proof of a release. But a finished job's log gives up after two minutes, and passes on to the planned end.

**Fix.** That offset counts only while the job still reads, when it can pass over nothing but what the job has read. A finished job's checkpoints count as before.

**Test.** `tests/bugs/holders/finished_job_makes_whole_disks_look_old.py`, which takes three minutes.

**Cost** (from reading). A finished job proves less: only what its checkpoints used, and nothing once a large job's are archived. That matters only if all three disks come back old.
A separate mark of what the holders showed would prove more, but needs a new format of the array's log.
