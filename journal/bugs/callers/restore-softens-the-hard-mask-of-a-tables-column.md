# A restore softens the hard mask of a table's column

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** After a kill, a write unmasked a flagged antenna in a table's column with a hard mask. The sum was 4, and not 3.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** `tables._fill` (python/src/kahn/stages/tables.py) builds the table with `__init__`, which makes new `MaskedColumn`s. It puts back `_mask`, but not `_hardmask`.
- **Fix:** A table is given [its very columns](../known/indexed-table-beside-its-column.md), which are saved [with their attributes](restore-changes-how-a-masked-array-is-averaged.md).
- **Tests:** `tests/bugs/callers/restore_softens_the_hard_mask_of_a_tables_column.py`, and `test_a_restored_subclass_of_array_has_its_bytes_its_layout_and_its_mask`.
- **Cost:** None.
- **Left** (by reading): A subclass of `Table` with its own `__init__` still copies its columns.
