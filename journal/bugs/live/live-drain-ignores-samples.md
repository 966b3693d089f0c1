# `drain` took out workers whose disks a night needed

Found by an independent tester (a model).

- **How it showed:** It exited 0 for one of three holders, and for old listeners whose kept samples had not been copied.
- **Cause:** It asked only whether the jobs fit in the others' memory.
- **Fix:** While a job keeps samples, it refuses unless three other workers of the map answer, and another listener of each antenna. It then waits until two others have each kept block.
- **Test:** `tests/bugs/live/drain_ignores_the_samples_that_a_worker_holds.py`.
- **SIGTERM** did not wait for that. It now does, once the worker's jobs have moved and within its 25 s, but cannot refuse: `tests/bugs/live/sigterm_leaves_before_samples_are_copied.py`.
