# The observation is out of memory with an eighth more than its peak (open)

**Found by:** an independent tester (a model).

**How it showed:** 44 antennas on one thread peak at 1,518 to 1,696 MiB with room, and exit 4 under a cap of 1,759.

**Cause:** Two, as far as was measured. An overdraft stops about 215 MiB short of that cap: 55 for the ceiling, 52 for staging,
and twice the 56 that a firing may take. And a job that is short of memory needs about 1,620 MiB, not 1,520. The likely reason,
not confirmed, is that it meets deadlocks at its peak, in which every queue before the cycle fills; with room, predictions avoid
those.

**Fix:** None. With a margin of 112 MiB for firings and staging it still failed under 1,759. With 64 it finished under 1,759, and
failed under 1,735 and 1,710. That would also stop jobs more often before their other sinks have ended, so it was not kept.

**Since [loans](../../decisions/loans.md),** the second cause is mostly gone: under a cap of 1,782 MiB two runs of three finished, in 1,510 and 1,543 MiB.
The first remains, and decides it: an eighth of 1,510 is 189 MiB, and the margin is about 210. Of the 56 that a firing may take, 24 are the
generators' streams and 32 spare tokens. Both stay resident between firings, so the margin counts twice what the measurement has already seen.
The fix would be for a kind to declare such caches apart from scratch, which is not built.

The peak with room now includes lent slack, so the script passed at times though the promise leaves slack aside. It now lowers the cap
to an eighth above any run that has finished.

**Test:** `tests/bugs/core/observation_needs_more_than_an_eighth_of_room.py` shows it.
