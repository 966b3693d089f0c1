# A script's grouped table is one group on workers

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A stage summed a global `Table.group_by("station")` by group. With no fault the job gave `[10]`, and the script `[3, 7]`.
- **Promise:** A stage travels with the attributes and globals that it uses (docs/python-stages.md).
- **Cause:** `shipping._Packer` leaves tables to astropy's own pickle, and only `saving._Saver` uses `tables.reduce`. So a sent table also loses `masked=True` (a masked value becomes NaN), its own attributes, and its `primary_key` (`table.loc` raises `TypeError`).
- **Fix:** A table or column that has any of these is packed with a repair (`stages/repairs.py`). `likeness` takes such a stage for one that was packed with none, so earlier jobs resume. If both have repairs, those are compared.
- **Tests:** `tests/bugs/callers/grouped_table_of_a_script_is_one_group_on_workers.py`, and `test_a_stage_gets_its_scripts_table_whole_and_is_the_stage_that_it_was`.
- **Cost:** An earlier job keeps its table without them, until a mend changes something else of that stage. Of a table's own attributes, only plain data is sent (`states/table-with-an-open-file-is-refused.md`).
- **Open:** A sent column or other subclass of array still gets the native byte order and C's layout: `test_a_stage_gets_the_bytes_of_its_scripts_table`, expected to fail. Another pickle for it would make earlier jobs other networks.
