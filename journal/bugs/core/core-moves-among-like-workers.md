# A backlog was moved eight times among like workers

**Found by:** the simulator, in a seed that had not stopped after 600 s, and a developer (a model).

**How it showed:** "A backlog needs the room of a larger worker", again and again, each time with a replay, before the job was out of memory.

**Cause:** Another worker's memory and disk were compared with this one's memory, or a stale count of what it held.

**Fix:** A worker that is not larger in memory must have room for half as much again as the cycle's backlog.

**Test:** The drill `a_backlog_that_fills_memory_and_disk_is_not_moved_to_a_like_worker`.

**Notes:** Open: in that seed each run also crawled for about a minute at its end. A writer's end, which cannot spill, gained one token
every 0.6 s from memory that trickled back. Where from was not found. In another of 100,000 seeds, a job whose processes had all ended
was not `paused` within 5 s of the store's outage, across a drain and a change of leader. That was not traced.

## Twice more

Seed 9108418 was moved eight times in 600 s, and saved nothing. Its job fitted in none of those layouts, and was about to be told so.
Each run took a minute because one thread was busy throughout, with firings of 13 ms.

- **A cycle has only one of a reader's queues.** That reader had eight. So an empty like worker had six times "the backlog", and the reader went to and fro.
  The backlog is now all that the leaving processes had queued at the last reading, if that is more.
- **A writer was moved for a disk,** though only a reader's end spills. This showed once the drill's disks differed a little.
  A disk now counts only if a reader leaves. So that a writer's worker does not hide the reader's, each is tried, from the smallest.

Moves in 24 seeds of `a_job_is_not_moved_for_its_backlog_again_and_again`, which allows 72:

| rule | equal disks | disks within a tenth |
| --- | --- | --- |
| before | 216 | not run |
| all the queues count | 72 | 108 |
| and the room that its own worker has left is added (rejected) | not run | 90 |
| all the queues count, and a disk only for a reader | not run | at most 72 |

The seed now makes two moves, is out of memory, and finishes with more.

**Not built:** remembering the layouts that have been tried. With many like workers there is always a new one.
