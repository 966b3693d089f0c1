# A listener passed `--memory`, and `map` did not object

**Found by:** an independent tester (a model).

**How it showed:** Six antennas of 5 MB/s took workers of 64 MiB to 72 to 90 MiB.

**Cause:** A listener's buffers follow its antennas, and nothing compared those with the eighth that it sets aside.

**Fix:** `map` refuses such a map, and names a `--memory` that would do.

**Test:** `a_map_is_refused_if_its_listeners_lack_the_memory`, and `tests/bugs/live/listener_passes_its_memory_cap.py`.

**Notes:** A listener that bounded its own total would have to drop frames. Still open: one that is restarted with less memory, or
is named by an array file without `map`, is not checked.
Refusing to start would lose the very frames that the cap is to protect. `tests/bugs/live/listener_that_restarts_with_less_memory_passes_its_cap.py` is expected to fail.
