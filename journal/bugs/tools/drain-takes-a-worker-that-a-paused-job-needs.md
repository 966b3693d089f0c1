# A drain takes a worker that a paused job needs

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A job needed both of two workers, and paused when one was killed. `kahn drain` of the other exited 0. When the first came back, the job stayed paused. Just before the kill, the same drain is refused.
- **Promise:** "If the jobs and their backlogs would not fit on the workers that are not being drained, `drain` exits 1, and nothing changes" (docs/balancing.md). Under systemd a drained worker stays out, and a dead one restarts.
- **Cause:** `must_move_for` (crates/core/src/leader/job/questions.rs) is false for a job that `is_held`, so `check_without` passes it over.
  By reading, that is any job that is off its workers and waits for anything but arrivals, such as for the store, and also any that is `waiting`.
- **Fix:** A paused job is judged like a running one, if the worker could run it. One that has yet to start is not.
- **Cost:** While a job is paused for lack of room, no worker that could run it can be drained. Cancel the job, or use SIGTERM.
- **Test:** `tests/bugs/tools/drain_takes_a_worker_that_a_paused_job_needs.py`.
