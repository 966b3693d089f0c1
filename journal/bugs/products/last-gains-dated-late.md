# The last gains were dated after the night

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A short last integration's gains were dated 4.5 s late, and 4 s after the night's end.

**Cause:** calfits has only evenly spaced times.

**Fix:** A short last integration is left out, with a note. Asked for alone, it has its true time and length.

**Test:** `products/last_gains_are_dated_after_the_night`.

**Cost:** The next night gets gains that are older by under an integration. `uvcalibrate` takes the short integration only with its own file.
