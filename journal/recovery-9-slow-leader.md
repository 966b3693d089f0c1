# A leader whose link turned slow and then failed held up every job for 26 s

**Found by** an independent tester (a model), first in a random run.

**Cause.** The leader called itself able for twice its measured timeout for the log, with no cap. Workers look at the log only once it doesn't.

**Fix.** That patience is at most 5 s, which is also the longest answer that counts as latency and not as an outage.

**Test.** `tests/bugs/recovery/slow_leader_holds_up_other_jobs.py`.

**Left.** A leader whose appends keep taking a little under 5 s stays, and output is committed that slowly.
