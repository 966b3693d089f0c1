# Another job's spill ended a healthy job's checkpoints

**Found by:** an independent tester (a model).

**How it showed:** A standing backlog of 6 MiB went to disk for a neighbour, and stayed there. This came with shedding.

**Cause:** A call to shed reached every job on the worker, and no checkpoint saves a spilled backlog.

**Fix:** It reaches only the caller's own run. Jobs that hold each other's memory take turns, as before.

**Test:** `tests/bugs/core/neighbours_spill_ends_checkpoints.py`.

**Notes:** Still open: within one job, what was shed comes back only when it is read.
