# Many small jobs take a worker past its memory (open)

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** 400 jobs, each a `count` at 20 tokens a second and a `sink`, took a worker of 64 MiB to between 73 and 88 MiB.

**Cause:** By reading, `Driver::carry_out` spawns a task of 79 kB for each request to the store, with no limit and outside the budget.

**Fix:** None yet.

**Test:** `deadlocks/many_small_jobs_take_a_worker_past_its_memory`, an expected failure. It pauses the server of their bucket, which took 250 jobs to 109 MiB, and 400 to 155.
On a directory no trigger was certain: pausing the worker gave 58 MiB, slow syncs 61, and eight busy loops on its core 62 to 69.
