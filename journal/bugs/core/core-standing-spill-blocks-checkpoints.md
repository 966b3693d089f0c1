# A standing backlog on disk blocked every checkpoint, unannounced

**Found by:** a developer (a model). It was a known issue.

**How it showed:** While a spilled backlog was not read, no live input was freed, a mend was refused, and `status` said nothing. A
backlog that could not be restored did the same.

**Cause:** No checkpoint saved spilled tokens, because a restore could only put them in memory.

**Fix:** A checkpoint copies chunks from the disk, one at a time, and the reader is held only for tokens before the hole. If a plan
doesn't fit in memory, its large backlogs are restored straight onto disks, each piece as one chunk. That also restores tokens that
queues shared. `status` has `no_checkpoint` for what is still not saved.

**Test:** `tests/bugs/core/standing_spill_blocks_checkpoints.py`, the drill `a_backlog_that_stands_on_disk_is_saved_and_restored_among_faults`,
and one seed in 100. Three such seeds in 60,000 caught a mistake in the fix: a restored queue took more room for returning chunks while
its writer's tokens still filled that.

**Cost:** The backlog goes to the store, and again after each restart. A job with live input has no check that a directory store on the
same disk has room for it, though its journal would have filled that disk too.

**Notes:** Still not saved, but shown: a backlog that the workers could not restore, as with tokens shared behind stages, and no disk (`passed_on_backlog_blocks_checkpoints.py`); one of more
chunks than the lists of a checkpoint have memory for; and, with no live input, one that grows or takes over half of its disk.
