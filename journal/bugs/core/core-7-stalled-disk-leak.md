# A stalled spill disk leaked memory at each restart

**Found by:** an independent tester (a model).

**How it showed:** With the disk frozen, five restarts took a worker of 96 MiB to 155 MiB.

**Cause:** Writes waited in a channel that outlived their run, whose grant had gone back.

**Fix:** Requests wait with their shard, and go with it. What a thread has in hand stays charged to the budget until the disk
answers.

**Test:** `tests/bugs/core/stalled_spill_disk_takes_worker_past_its_memory.py`.
