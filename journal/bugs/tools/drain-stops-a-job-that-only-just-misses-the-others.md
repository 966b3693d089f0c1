# A drain stops a job that only just fails to fit on the others

- **Found by:** A tester (a model), when the control of another script failed.
- **How it showed:** A job ran on two workers of 128 MiB, with no fault. `kahn drain` of one exited 0, and the job stayed paused: "worker 0 would need 110.2 MiB for processes and queues, but has 103.2 MiB".
  With tokens of 18 MiB in place of 22 the job went on, and with 26 MiB the drain was refused. On workers of 512 MiB it showed with tokens of 92, 100 and 108 MiB, where the job lacked up to 87 MiB.
- **Promise:** "If the jobs and their backlogs would not fit on the workers that are not being drained, `drain` exits 1, and nothing changes" (docs/balancing.md).
- **Cause:** `try_on` (crates/core/src/leader/job/room.rs) only places the processes' least memory. For a job that is alone it leaves out the overhead, since that "may overdraw".
  But the planner (`lay_out_for`, crates/core/src/plan/planner.rs) allows an overdraft only from `OVERDRAWING_BUDGET` up, with no restored backlog, and if the overhead and two firings' tokens fit. So the two disagree for jobs near the limit.
- **Fix:** After that check, the leader also searches for a plan on the other workers, as a launch would.
- **Cost:** A drain waits for a plan of each job that it moves. That can pass the 5 s of other questions, so it waits while the leader answers those.
- **Test:** `tests/bugs/tools/drain_stops_a_job_that_only_just_misses_the_others.py`.
