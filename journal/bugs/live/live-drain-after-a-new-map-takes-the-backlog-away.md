# `drain` takes away a backlog that was left behind by a new map

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** After such a map, `drain` of the old listeners exited 0, and 10 s became a gap.
- **Cause:** It counted only released blocks, and [those were never released](live-stop-after-a-new-map-drops-the-backlog.md).
- **Fix:** They are now. And `drain` and SIGTERM wait for a worker's drafts that no epoch has decided, but for the last 4 s of one that is listening.
- **Test:** `tests/bugs/live/drain_after_a_new_map_takes_the_backlog_away.py`; `a_backlog_is_released_by_new_listeners_that_hear_nothing` checks what is waited for.
- **Cost:** While a night waits for one listener, `drain` of another fails after 20 s, and SIGTERM takes that long.
