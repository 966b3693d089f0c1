# A state with an indexed table and its column failed to save

- **Found by:** A tester (a model). It was K96.
- **How it showed:** The job failed at its first save, by name.
- **Cause:** An index is tied to its very columns, and `Table.__init__` makes new ones.
- **Also found:** With those new columns, a restored table with an index of two columns took an assignment otherwise than the original, with no error from kahn.
- **Fix:** A restored table is given the restored columns themselves (`_fill_indexed` in `python/src/kahn/stages/tables.py`).
- **Test:** `test_an_indexed_table_goes_on_sharing_its_columns_and_keeping_its_index`.
- **What is left:** A `Time`, a `Quantity` or the like, as the index or as the column that is held, still fails the save: `test_a_table_with_times_is_saved_beside_its_column`, expected to fail.
- **Cost** (by reading, not timed): Nothing in speed or availability. The saved state of an indexed table names `_fill_indexed`, which earlier packages lack.
