# A restore drops the key of one group

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A state held `grouped.groups[1]`. After a kill its `groups.keys` was `None`, and the job failed with a `TypeError`.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** `tables._grouping` (python/src/kahn/stages/tables.py) takes groups with no `_indices` for none. Astropy gives a single group its key, and no indices.
- **Fix:** Groups are saved, and sent, if they have either. That costs nothing.
- **Tests:** `tests/bugs/callers/restore_drops_the_key_of_one_group.py`, and `test_one_group_keeps_its_key`.
