# A drain failed a job whose sink holds a lock

**Found by** an independent tester (a model), with a sink that takes `flock` in `start` and needs 100 ms a row.

**Cause.** A worker drops the old run's sink only after its present firing, and the new run starts at once. A sink's error was put down to such a lock only after a worker had fallen silent.

**Fix.** A sink's error before its run has started is tried again, for 120 s after any started run has ended, and for 5 s after a `submit` of a job that has run.
Tries that never started don't renew that. Waiting until the old sinks are dropped was rejected: one hung firing would hold up every recovery.

**Test.** `tests/bugs/recovery/drain_fails_a_sink_that_holds_a_lock.py`.

**Cost.** A sink that truly cannot start after a restart fails its job that much later. Meanwhile the job is `paused`, with the error as its cause.
