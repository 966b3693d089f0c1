# A job ran out of memory beside an idle worker that could hold it

**Found by** an independent tester (a model). The report's advice, a larger worker and `submit`, failed for as long as the small worker was up.

**Cause.** Processes stay on their workers, and spreading leaves groups whole, so nothing could take the backlog elsewhere.

**Fix.** A parked cycle that cannot be spread goes, with its groups, to the roomiest worker, if that has more room than all that its own could give.
So each such move is to a larger worker, and they end.

**Test.** `tests/bugs/recovery/out_of_memory_job_ignores_a_larger_worker.py`.

**Cost.** A job that is submitted again fills the small worker once more before it moves.
