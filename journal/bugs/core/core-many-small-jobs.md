# Many small jobs took a worker past its memory

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** 400 jobs, each a `count` at 20 tokens a second and a `sink`, took a worker of 64 MiB to between 73 and 88 MiB. With their bucket's server paused, 250 took it to between 109 and 181.

**Cause:** `Driver::carry_out` spawned a task for each request to the store, with no limit and outside the budget. Each took 82 kB, which is what a read of a journal needs, whatever it was for.

**Fix:** A request waits for a turn as a task of 400 bytes. A worker has one turn for each 2 MiB of its memory, for each of three sorts: puts, other calls on objects, and a journal's upkeep.
So output never waits behind a locked object or a dead holder. The log and live sources' reads take no turn. The journal's calls are boxed, so the others no longer take their size.

**The same mistake:** Each running job could keep 4,000 items of its open chapter in the leader's ledger, some 400 kB, which 250 jobs reach in 20 minutes. Jobs now share 8,000.
This was read, and not run. [Finished jobs](core-finished-jobs-stay-in-the-leader.md) were not counted either.

With that fixed, 1,000 jobs still took the worker to between 66 and 99 MiB: 624 ran, each reserving 36 kB and taking about 80 more than one that waits.
So a run on a worker that has 16 others now reserves 64 KiB for itself.

**Tests:** `deadlocks/many_small_jobs_take_a_worker_past_its_memory`, `deadlocks/more_jobs_than_fit_take_a_worker_past_its_memory`, and `many_jobs_close_their_chapters_sooner_than_one`.

**Cost:** A worker of 64 MiB has 32 puts under way at most, so hundreds of jobs on it save later behind a slow store. It runs about 240 of 1,000 jobs at once. With more than two running jobs, chapters are shorter and more.
