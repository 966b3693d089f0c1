# A new map gave up a listener that a stretch waited for

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** A night waited for a listener that alone had heard 5 s. After `map` without it, those were zeros, with no `give-up`.
- **Cause:** Only the present map said who must be heard before a gap.
- **Fix:** The listeners that an epoch began without are heard too, for the blocks before it began, or before the map dropped them.
  A holder that restarts forgets the second date.
- **Test:** `tests/bugs/holders/new_map_gives_up_the_listener_that_a_stretch_waits_for.py`.
- **What failed:** Doing so only for epochs in doubt missed an antenna that was still silent at the new map.
- **Cost:** Such a night needs `give-up` after the map, as it does for lost holders.
