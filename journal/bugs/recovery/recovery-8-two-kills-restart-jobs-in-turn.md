# Two quick kills restarted all jobs one at a time

**Found by** an independent tester (a model): 33 s for 60 small jobs, after a worker and then the leader were killed.

**Cause.** Jobs with two deaths were tried one at a time in the whole cluster, to tell a culprit from its neighbours, and each took 0.5 s.

**Fix.** That queue is gone. Two deaths cost nothing. From the third, each job waits a time of its own, drawn from a range that doubles with each death.
So neighbours soon run while the culprit doesn't, take a checkpoint, and are cleared. No job waits for another.

**Tests.** `tests/bugs/recovery/two_kills_pause_many_jobs_in_turn.py`, and `runs_are_spaced_ever_further_and_differently_for_each_job`.
