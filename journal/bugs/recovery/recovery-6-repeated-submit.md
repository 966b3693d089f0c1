# A repeated `submit` made a job wait for all its workers after a later outage

**Found by** an independent tester (a model). A running job with `--workers 4` was submitted again. Later all four died and three came back.
It stayed `paused`, and its cause named a dead worker.

**Cause.** `submit` clears the job's count of workers, which only a start set again. With none, the leader took the job for one that had not started.

**Fix.** A leader that finds the count cleared under a run that is going logs that run's workers again. Keeping the count in the ledger would have
been wrong: `kahn run` after a kill also submits a job that looks live, and must wait for its new workers. That wait now has its own cause after 4 s.

**Test.** `tests/bugs/recovery/repeated_submit_blocks_recovery.py`.
