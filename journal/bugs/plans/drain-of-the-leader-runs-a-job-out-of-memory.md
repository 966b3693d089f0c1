# A drain of the leader runs a job out of memory

- **Found by:** A tester (a model).
- **How it showed:** A job of 27,000 processes ran on two workers of 128 MiB, under an idle leader of 2 GiB. `kahn drain` of the leader exited 0, and the job stopped as `out_of_memory`. With 18,000 or 22,000 processes it was rolled back instead.
- **Promise:** If the jobs would not fit on the other workers, `drain` exits 1 and nothing changes.
- **Cause:** `Job::check_without` passes over a job that has no process on the worker, and no check counts the graphs and the ledger, which move to the next leader. That leader then stops the job, although it has had more memory.
- **Suggested fix:** When the leader is drained, charge `Members::leading_bytes` to its successor and check every job. Pause a job that has run under a larger leader, rather than stop it.
- **Test:** `tests/bugs/plans/drain_of_the_leader_runs_a_job_out_of_memory.py`.
- **Fix:** `drain` exits 1 if no other worker has the memory to lead a job.
- **Cost:** Such a drain is refused. One that is allowed can still restart a job, if the next leader's runs hold that memory.
