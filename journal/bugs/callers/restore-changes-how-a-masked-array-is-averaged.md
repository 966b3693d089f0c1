# A restore changes how a masked array is averaged

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A state held `np.ma.zeros(100, np.float32)` with nothing masked. After a kill its means differed in the seventh digit.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** `Arrays.reduce` (python/src/kahn/stages/arrays.py) leaves masked arrays to NumPy's pickle, which turns `nomask` into a full mask. `mean`, `std` and `var` then take another path, and give 64-bit floats. A slice then also shares the mask, and an unset `fill_value` is fixed. Sent attributes and globals change likewise.
- **Fix:** One rule for NumPy's and astropy's subclasses of array: one that has a mask, or is not native and contiguous, is saved as a plain array, its class and its attributes (`_in_parts` in `arrays.py`). A sent masked array gets its `nomask` back by a repair.
- **Tests:** `tests/bugs/callers/restore_changes_how_a_masked_array_is_averaged.py`, and `test_a_restored_subclass_of_array_has_its_bytes_its_layout_and_its_mask`.
- **Cost** (by reading): Such an array is restored as a view, so it cannot `resize` in place.
- **Checked:** 468 states and sent attributes, with this package and the last. None that was right before is wrong now, earlier saves load, and every stage is still the same one.
