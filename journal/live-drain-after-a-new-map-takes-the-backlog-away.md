# `drain` takes away a backlog that was left behind by a new map

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** After such a map, `drain` of the old listeners exited 0, and 10 s became a gap.
- **Cause:** By reading: it counts only released blocks, and [those were never released](live-stop-after-a-new-map-drops-the-backlog.md).
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/live/drain_after_a_new_map_takes_the_backlog_away.py`, which is expected to fail.
