# An overdrawn job was out of memory with no cycle

**Found by:** an independent tester (a model).

**How it showed:** A backlog grew into memory reserved for large tokens, which then came. There was no `out_of_memory` event.

**Cause:** The shard halts with no probe under way, and the leader kept no cycles.

**Fix:** The leader keeps each worker's largest growths, and reports the cycle of the largest.

**Test:** `tests/bugs/known/overdrawn_job_is_out_of_memory_with_no_cycle.py`.
