# If a holder is down, the antennas are off and a new map gives them to other workers, `stop` drops what the old listeners had not released

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** With one of three workers dead, the antennas off and a new map, `stop` exited 0 with 12 of 16 s missing. A job of fixed length hangs instead.
- **Cause:** The owner asked beyond its holders only for a block that was overdue. New holders that had heard nothing knew no time, so nothing was overdue, and the owner said that it had released all.
- **Fix:** An owner whose holders know no time asks all who may have frames. That now includes every listener that a map has dropped since the block, and one of those that is paused is waited for.
- **Test:** `tests/bugs/live/stop_after_a_new_map_drops_the_backlog.py`, and `a_backlog_is_released_by_new_listeners_that_hear_nothing` in `crates/journal/src/sim/drills.rs`.
- **Cost:** While antennas are off, an owner sends two or three times the questions. A former listener that is gone holds the blocks from before the map up for 4 s.
- **Rejected:** Waiting for a former listener until `give-up`, even if it was there when the holders changed. Every night after a move to other machines would then wait for the old ones.
