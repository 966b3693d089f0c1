# A backlog was moved eight times among like workers

**Found by:** the simulator, in a seed that had not stopped after 600 s, and a developer (a model).

**How it showed:** "A backlog needs the room of a larger worker", again and again, each time with a replay, before the job was out of memory.

**Cause:** Another worker's memory and disk were compared with this one's memory, or a stale count of what it held.

**Fix:** A worker that is not larger in memory must have room for half as much again as the cycle's backlog.

**Test:** The drill `a_backlog_that_fills_memory_and_disk_is_not_moved_to_a_like_worker`.

**Notes:** Open: in that seed each run also crawled for about a minute at its end. A writer's end, which cannot spill, gained one token
every 0.6 s from memory that trickled back. Where from was not found. In another of 100,000 seeds, a job whose processes had all ended
was not `paused` within 5 s of the store's outage, across a drain and a change of leader. That was not traced.
