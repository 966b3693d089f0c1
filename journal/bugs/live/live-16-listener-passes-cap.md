# A listener passed `--memory`, and `map` did not object

**Found by:** an independent tester (a model).

**How it showed:** Six antennas of 5 MB/s took workers of 64 MiB to 72 to 90 MiB.

**Cause:** A listener's buffers follow its antennas, and nothing compared those with the eighth that it sets aside.

**Fix:** `map` refuses such a map, and names a `--memory` that would do.

**Test:** `a_map_is_refused_if_its_listeners_lack_the_memory`, and `tests/bugs/live/listener_passes_its_memory_cap.py`.

**Two ways round the check** were left: a restart with less memory, and listeners that an array file names to `observe`. `observe` now checks as `map` does. A worker that starts under a map sets aside
what that needs, if it is more than the eighth, and refuses to start only if its whole `--memory` is too little. `listener_that_restarts_with_less_memory_passes_its_cap.py` and
`array_file_passes_its_listeners_memory.py` in `tests/bugs/live` show that.

**Cost:** Such a worker has less for jobs. One that refuses hears nothing, where it used to pass its cap; bounding its own total would drop frames too.

**The control** of the first script had become empty, since `map` refuses even one antenna at 64 MiB. Its workers now start under the map, and must hear the antenna within their cap.
