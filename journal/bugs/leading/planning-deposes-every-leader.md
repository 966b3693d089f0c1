# Planning deposed every leader

- **Found by:** A tester (a model).
- **How it showed:** Beside a job of 23,000 processes that nearly fitted, the lead passed 7 times in 45 s. One of 240,000 never started. On starved cores, one of 15,000 never recovered from a kill.
- **Cause:** The leader planned on the thread that sends its heartbeats. After 3 s the standby took over, and began the same work.
- **Fix:** Large networks are [loaded and planned beside that thread](../../decisions/planning-beside-the-leader.md): for a launch, a life, a move, a checkpoint and a drain. A job says so if that takes 4 s.
  One that was refused rests four times as long as its try took, unless workers or memory come.
- **Test:** `tests/bugs/deadlocks/job_that_nearly_fits_keeps_deposing_the_leader.py`, `placing_a_large_network_deposes_every_leader.py` and `starved_leaders_depose_each_other_after_a_kill.py`.
  `tests/bugs/plans/` has two [regressions of the first fix](../../decisions/planning-beside-the-leader.md#answers-that-are-out-of-date). In the simulator, `the_leader_stays_and_another_job_saves_while_one_is_planned` and a third of all seeds.
- **Cost:** A copy of the job's record and of the list of workers for each question. A plan is made again if its worker has gone or filled meanwhile. A move replays what ran while it was planned.
  A job that is refused may start later, if its room comes in some other way than by a worker joining or a run ending.
