# Out of memory with an empty disk

**Found by:** an independent tester (a model).

**How it showed:** One queue kept nearly all of the memory, and a dozen others lacked the seven tokens' worth with which to spill.

**Cause:** Only a sixteenth of the budget was left for that, and a queue never gave back the memory that it had filled.

**Fix:** A queue that lacks it calls on the worker's large queues to shed. Each moves half of its capacity to the disk, whether or
not it was spilling. For that a hole can now be widened towards the reader.

**Test:** The drill `a_large_backlog_leaves_others_the_memory_with_which_to_spill`, and
`tests/bugs/core/out_of_memory_with_empty_disk.py`.

**Notes:** Still open: a queue cannot spill if seven of its tokens don't fit, and a writer's end cannot shed. The report now gives
that cause.
