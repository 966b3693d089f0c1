# A restore leaves a slice of a `Time` with old values

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A state held an astropy `Time` and a slice of it. After a kill, the slice's `mjd` no longer followed writes to the whole, and a report was repeated.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** Astropy caches conversions, and clears the caches of all views at a write through `_id_cache`. Its pickle drops that link, while `Arrays` (python/src/kahn/stages/arrays.py) keeps the memory shared. Slices of a table with a `Time` column do the same.
- **Fix:** Such `Time`s are linked again, in states and in sent attributes (`stages/repairs.py`).
- **Tests:** `tests/bugs/callers/restore_leaves_a_slice_of_times_with_old_values.py`, and `test_a_slice_of_times_follows_the_whole`.
- **Cost:** None.
