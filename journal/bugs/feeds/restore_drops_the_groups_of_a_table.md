# A restore drops the groups of an astropy table

- **Found by:** A tester (a model), with trials of 30 kinds of table; then shown with a script.
- **How it showed:** A Python stage kept a table that `group_by` had made, and wrote each group's total in `finish`. After a kill the job finished with one total of all rows in place of two. In trials, a table also lost `masked=True`, and a column that the state held beside its table no longer shared its name, unit or `meta`.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md). A state is restored and compared (docs/python-stages.md).
- **Cause:** `tables.reduce` (python/src/kahn/stages/tables.py) saves only columns, `meta` and indices, and not `_groups` or `_masked`. `saving.difference` does not look into tables, and the repeated firings show it only if they use the groups.
- **Suggested fix:** Save the groups' indices and keys, and `masked`. Fail the save at any attribute of a table that is not known.
- **Test:** `tests/bugs/feeds/restore_drops_the_groups_of_a_table.py`.
- **Fix:** A table's groups and `masked` are saved with it. Other tables are saved as before, so old states open. `test_a_restored_table_has_its_groups_and_masks_new_columns` tries four kinds.
- **Cost:** None. Unknown attributes are not refused, since astropy's own caches differ between its versions. A column that is held beside its table still has its own name, unit and `meta` after a restore.
