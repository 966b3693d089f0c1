# A grouped column with a hard mask cannot be saved

- **Found by:** A tester (a model), while trying a fix; then shown with a script.
- **How it showed:** A stage that kept such a column in its state was refused, with "not enough values to unpack". So was one that kept its table.
- **Promise:** A state may hold tables and masks (docs/python-stages.md).
- **Cause:** `tables.with_groups` (python/src/kahn/stages/tables.py) expects three parts or more, and `Arrays.reduce` gives two for a hard mask.
- **Suggested fix:** Allow for a reduction that has no state.
- **Test:** `tests/bugs/backups/grouped_column_with_a_hard_mask_cannot_be_saved.py`.
- **Fix:** A pickle of any length is taken. It costs nothing.
