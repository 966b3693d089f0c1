# Like queues took each other's growth back for ever

**Found by:** an independent tester (a model).

**How it showed:** A fork with three or more backlogged branches, near the memory limit, gained a token for each round of growths,
400 growths a second, and was shown as healthy.

**Cause:** When memory was short, each growth cut every queue off its own cycle to what it held. A fork can use one branch's
growth only once all have grown, so no growth was used and none refused.

**Fix:** A queue that has just grown contends (`capacity/contest.rs`). The budget counts contenders, each growth takes only an
equal part of the room, and a reclaim leaves a contender twice such a part. The time of contending doubles after each growth that
went unused, so a round of any length ends.
A grown queue that has not been read since is no longer squeezed, which freed nothing; the new check found that.

**Test:** The drill `many_branches_of_a_fork_fill_the_memory_together_and_then_are_reported`; the simulator's check that no queue
regrows unused 16 times in a row, with wide forks in one seed of 50; `tests/bugs/core/growth_of_like_queues_never_ends.py`. With
the fix taken out, the drill and the batch fail on that check.

**Notes:** Sparing fresh grants alone would not do: each growth took half of the room, so the last of k branches got 2^-k of it.
The drill first asked 40 branches to hold 88% of 4 MiB, which their part-filled pages rule out. Cost: more and smaller growths
while many queues grow at once.
