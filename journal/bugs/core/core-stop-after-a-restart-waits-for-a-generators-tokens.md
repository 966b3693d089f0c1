# After a restart, `stop` waits for a queue of a generator's tokens

Found by an independent tester (a model). 665b144 waits even with no restart. Nothing is lost.

- **How it shows:** Live input is gathered with an unpaced generator, and zipped with a clock. All of it is saved, and a worker is killed after a checkpoint. `stop` then waits for thousands of ticks, and its `stall` blames live input.
- **Cause:** What a gather or merge had written when it found its input's end is not in its snapshot. Without that number, all that it has written counts as live.
- **Fix:** The snapshot has that number. A mend drops it for the processes that it affects.
- **Test:** `tests/bugs/core/stop_after_a_restart_waits_for_a_generators_tokens.py`.
- **Cost:** Earlier builds cannot read such a snapshot. After a mend, or from an earlier build's checkpoint, a stop may still wait for one queue of those tokens.
