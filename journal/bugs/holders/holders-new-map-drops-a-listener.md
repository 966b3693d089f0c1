# A new map gave up a listener that a stretch waited for

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** A night waited for a listener that alone had heard 5 s. After `map` without it, those were zeros, with no `give-up`.
- **Cause:** Only the present map said who must be heard before a gap.
- **Fix:** The listeners that an epoch began without are heard too, for the blocks before it began, or before the map dropped them.
  Holders kept the second date in memory, and forgot it at a restart. It is now in the map's log, by the date of the machine that ran `map`.
- **Test:** `tests/bugs/holders/new_map_gives_up_the_listener_that_a_stretch_waits_for.py`, and `holders_that_restart_still_wait_for_a_paused_listener_that_was_dropped` in `crates/journal/src/sim/drills.rs`.
- **What failed:** Doing so only for epochs in doubt missed an antenna that was still silent at the new map.
- **Cost:** Such a night needs `give-up` after the map, as it does for lost holders.
