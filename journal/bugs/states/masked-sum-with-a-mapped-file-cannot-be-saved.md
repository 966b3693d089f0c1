# A masked sum with a mapped file cannot be saved

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** `open` masked a file from `np.load(mmap_mode="r")`. The state was a sum of products with that, in memory of its own. The job failed: "cannot pickle 'mmap.mmap' object". 36bdd967 runs it rightly.
- **Promise:** Masked arrays behave as before (docs/python-stages.md).
- **Cause:** A masked array keeps its base's attributes in `_optinfo`, `_basedict` and its own `__dict__`, and hands them on through arithmetic and `copy`. `_in_parts` now saves them all, and `own_attributes` clears `_mmap` only if the array itself is an `np.memmap`.
- **Fix:** `_unlinked` clears `_mmap` in all three places.
- **Tests:** `tests/bugs/states/masked_sum_with_a_mapped_file_cannot_be_saved.py`, and `test_masked_arrays_that_come_of_a_mapped_file_are_saved`.
