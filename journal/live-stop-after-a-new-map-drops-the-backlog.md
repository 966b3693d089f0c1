# If a holder is down, the antennas are off and a new map gives them to other workers, `stop` drops what the old listeners had not released

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** With one of three workers dead, the antennas off and a new map, `stop` exited 0 with 12 of 16 s missing. A job of fixed length hangs instead.
- **Cause:** By reading: the new holders know no time and have no drafts, so `Owner::round` never asks the old listeners.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/live/stop_after_a_new_map_drops_the_backlog.py`, which is expected to fail.
