# Losing an idle worker ended a job's light checkpoints

**Found by** an independent tester (a model): none in 25 s, with no word, after a worker that ran none of the job was killed or drained.

**Cause.** Workers chose their partners once, among all of the run's workers. The loss of an idle one ends no run, so copies went to it for ever.

**Fix.** The leader names each worker's partner with every checkpoint, among workers that are up. A spare takes a lost idle worker's place (`Layout::with_live_idlers`).

**Test.** `tests/bugs/recovery/idle_worker_loss_ends_floors.py`.
