# A restore drops the groups of an astropy column

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A Python stage kept a column that `group_by` had made, and wrote each group's total in `finish`. After a kill the job finished with one total in place of two. In trials, so did a masked column, and a column of a grouped table. An attribute that the stage had set on a table was dropped too.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** `tables.reduce` (python/src/kahn/stages/tables.py) saves only a table's groups. A column's own pickle has no `_groups`, and a column of a table loses the link by which it finds that table's.
- **Suggested fix:** Save a column's group indices and keys with it, or fail the save if it has more than one group.
- **Test:** `tests/bugs/backups/restore_drops_the_groups_of_a_column.py`.
- **Fix:** A column is saved with its groups, or its table's, and a table with the public attributes that a stage has given it. `test_a_restored_column_has_its_groups_and_a_table_its_attributes` tries four kinds.
- **Cost:** None.
