# Waiting frames died with their listeners, and no job could read doubted ones

Found by testers (models), and listed as K4 and K10. A kill of all listeners lost 1.8 s of a sender that was 0.1 s late. A route that returned slower was a gap for every job, even after `--remeasure`.

**Cause.** Frames waited in memory. Doubted ones were only on the disks, where no job kept or read them.

**Fix.** [What is undecided is on a disk](../../decisions/undecided-frames-are-on-a-disk.md).

**Tests.** In `tests/bugs`: `known/late_frames_die_with_their_listeners`, `known/kill_by_the_clock_loses_only_the_last_moment`, `known/route_that_returns_slower_loses_the_antenna`, `known/remeasure_accepts_only_the_present_clock` and `antennas/doubted_frames_outlast_the_disks`.

**Cost.** Disks have two new kinds of entry, and the map's log a new format. A doubted antenna takes 18 GB an hour of the store. `map --remeasure` waits up to 5 s for the doubt to end, and the next `submit` copies what it accepted.
