# A state that outgrew its worker failed its job, though another had room (K44)

- **Found by:** A developer (a model).
- **How it showed:** A keyed job of 2 GB failed after one kill on workers of 3 GiB.
- **Cause:** To the leader, a process that had no room was like any that had failed.
- **Fix:** The worker says what the process holds. It moves, with its group, to the roomiest worker that has 3¼ times that free, up to eight times in a row. With no such
  worker, a job that has run on more is `paused`, as it is for its queues. Drains, moves and the choice of workers count what a checkpoint's states have beyond their declarations.
- **Tests:** `a_growing_state_moves_to_a_worker_with_room`, `a_kill_pauses_a_job_whose_state_outgrows_the_worker_that_is_left`.
- **Cost:** A stage that leaks may move before it fails. After a kill it pauses its job instead, until the workers are back or it is submitted again. The protocol changes.
- **Left:** One firing or one restore that allocates past the cap still ends its worker and fails the job (K45).
