# A leader whose link turned slow and then failed held up every job for 26 s

**Found by** an independent tester (a model), first in a random run.

**Cause.** The leader called itself able for twice its measured timeout for the log, with no cap. Workers look at the log only once it doesn't.

**Fix.** That patience is at most 3 s. A cap of 5 s was tried first, and still left the job standing for 11.5 s.

**Test.** `tests/bugs/recovery/slow_leader_holds_up_other_jobs.py`.

**Cost.** If the log takes over 3 s for everybody, the lead keeps changing hands. Runs are adopted each time.
