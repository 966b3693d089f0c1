# A leader whose link turned slow and then failed held up every job for 26 s

**Found by** an independent tester (a model), first in a random run.

**Cause.** The leader called itself able for twice its measured timeout for the log, with no cap. Workers look at the log only once it doesn't.

**Fix.** That patience is at most 2 s. Caps of 5 and 3 s were tried first, and left the job standing for 11.5 and 9.5 s.

**Test.** `tests/bugs/recovery/slow_leader_holds_up_other_jobs.py`.

**Cost.** If the log takes about 4 s or more for everybody, the lead keeps changing hands. Runs are adopted each time.
