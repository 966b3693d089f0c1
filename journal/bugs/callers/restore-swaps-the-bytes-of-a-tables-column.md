# A restore swaps the bytes of a table's column

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A state held a table with a big-endian column, as FITS files give. After a kill the column was little-endian, and the bytes that the stage wrote read 3e-322, and not 2.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** `Arrays.reduce` (python/src/kahn/stages/arrays.py) keeps the byte order and layout only of plain arrays. A `Column`, `Quantity` or masked array that shares no memory goes to NumPy's pickle, which makes it native, and C-ordered unless it is in Fortran's order. So the sum of a transposed 3-D `Quantity` changes too. `saving.difference` does not look into tables.
- **Fix:** [The rule for subclasses of array](restore-changes-how-a-masked-array-is-averaged.md).
- **Tests:** `tests/bugs/callers/restore_swaps_the_bytes_of_a_tables_column.py`, and `test_a_restored_subclass_of_array_has_its_bytes_its_layout_and_its_mask`.
- **Cost:** As there.
