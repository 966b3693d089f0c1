# A job with over eight backlogs to spread was out of memory beside unused workers

**Found by:** an independent tester (a model).

**How it showed:** Twelve delay lines on 16 workers made eight moves, and stopped with five workers never used.

**Cause:** The limit that keeps backlogs from chasing each other counted all of a job's spreads, until it lost a worker.

**Fix:** It counts for each cycle, and forgets after ten minutes without one.

**Test:** `tests/bugs/core/ninth_spread_is_out_of_memory.py`.
