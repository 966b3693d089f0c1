# An upgrade fails a job that plays a VDIF file with a wrong clock

**Open.** No fix was tried.

**Found by** an independent tester (a model).

**How it shows.** An earlier release has saved frames around a wrong clock since its last checkpoint, and is killed. After the upgrade the job fails as not deterministic. Its saved output stays.

**Cause.** The earlier release played those frames at a wrong time, and this one leaves them out, so the replay differs. A fix must keep both earlier readers, to repeat their wrong output.
The recording can be played again, and should be.

**Test.** `operator/upgrade_fails_job_that_plays_a_damaged_recording`, which is expected to fail.
