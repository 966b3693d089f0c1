# After a restart, `stop` waits for a queue of a generator's tokens (open)

Found by an independent tester (a model). 665b144 waits even with no restart. Nothing is lost.

- **How it shows:** Live input is gathered with an unpaced generator, and zipped with a clock. All of it is saved, and a worker is killed after a checkpoint. `stop` then waits for thousands of ticks, and its `stall` blames live input.
- **Cause:** What a gather or merge had written when it found its input's end is not in its snapshot. Without that number, all that it has written counts as live.
- **Why it is open:** The fix is to store the number, which changes the checkpoint's format. It has not been tried.
- **Until then:** Wait, or `cancel` once the output has all of the live input.
- **Test:** `tests/bugs/core/stop_after_a_restart_waits_for_a_generators_tokens.py`, expected to fail.
