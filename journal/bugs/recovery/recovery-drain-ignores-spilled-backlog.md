# `drain` ran a job with a spilled backlog out of memory

**Found by** an independent tester (a model), in the change that lets a drain move a job that can take no checkpoint. The spare had no disk. `drain` exited 0, and the job ended `out_of_memory`.

**Cause.** The check that a job fits elsewhere counted only the tokens in memory.

**Fix.** A process's measured queues include what is on disk, and the other workers' disks count as room for them. So that drain is refused.

**Test.** `tests/bugs/core/drain_runs_a_spilled_job_out_of_memory.py`.
