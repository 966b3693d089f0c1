# A thawed Python sink cleared a finished job's output

- **Found by:** A tester (a model).
- **How it showed:** A worker and its children were frozen inside `connect(fresh=True)`. Another worker finished the job. At the thaw, the old Python emptied the file, in 3 of 5 runs.
- **Cause:** The kernel's timer killed the frozen worker, but its children were left to a guard, which was frozen too. At the thaw the guard raced the program.
- **Fix:** The guard's pipe has the kernel send `SIGKILL` to the program's groups as its last writer closes (`F_SETOWN`, `F_SETSIG`). So they die as the worker does, with no process having to run.
- **What lost:** The parent's death signal follows a thread, and spares grandchildren. A timer in Python needs a thread to renew it, which a long call into C would starve.
- **Tests:** `test_a_frozen_python_dies_with_its_worker_before_it_can_wake`, and `tests/bugs/known/thawed_python_sink_clears_a_finished_jobs_output.py`.
- **What is left:** A worker that cannot be killed while it is frozen: process 1 of a container, one under the first version of cgroups' freezer, or a whole stopped machine.
