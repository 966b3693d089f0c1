# The observation is out of memory with an eighth more than its peak (open)

**Found by:** an independent tester (a model).

**How it showed:** 44 antennas on one thread peak at 1,518 to 1,696 MiB with room, and exit 4 under a cap of 1,759.

**Cause:** Two, as far as was measured. An overdraft stops about 215 MiB short of that cap: 55 for the ceiling, 52 for staging,
and twice the 56 that a firing may take. And a job that is short of memory needs about 1,620 MiB, not 1,520. The likely reason,
not confirmed, is that it meets deadlocks at its peak, in which every queue before the cycle fills; with room, predictions avoid
those.

**Fix:** None. With a margin of 112 MiB for firings and staging it still failed under 1,759. With 64 it finished under 1,759, and
failed under 1,735 and 1,710. That would also stop jobs more often before their other sinks have ended, so it was not kept.

**Test:** `tests/bugs/core/observation_needs_more_than_an_eighth_of_room.py` shows it.
