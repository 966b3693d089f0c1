# A state with an indexed table and its column failed to save

- **Found by:** A tester (a model). It was K96.
- **How it showed:** The job failed at its first save, by name.
- **Cause:** An index is tied to its very columns, and `Table.__init__` makes new ones.
- **Also found:** With those new columns, a restored table with an index of two columns took an assignment otherwise than the original, with no error from kahn.
- **Fix:** A restored table is given the restored columns themselves (`_fill_own` in `python/src/kahn/stages/tables.py`).
- **Test:** `test_an_indexed_table_goes_on_sharing_its_columns_and_keeping_its_index`.
- **Times and the like:** As the index, or as the column that is held, they still failed the save, for the weak link in their `info`. That is now left out, and every plain table is given its very columns.
  So a column that is held beside its table also shares its name, unit and `meta` again. Tests: `test_a_table_with_times_is_saved_beside_its_column`, `test_a_column_beside_its_table_is_that_tables_own`.
  Of 431 states with 16 sorts of column, 427 come back right, where 367 did. The earlier saves of those 367 still load.
- **What is left:** A subclass with its own `__init__`, such as `TimeSeries`, copies its columns, so holding one beside it fails the save by name. So does a table with a column of objects beside its slice.
- **Cost** (by reading, not timed): Nothing in speed or availability. The saved state of a table names `_fill_own`, which earlier packages lack.
