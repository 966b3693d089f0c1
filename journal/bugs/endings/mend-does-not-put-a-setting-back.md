# A mend does not put a setting back

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** The file had the gain 1, and `set` made it 2. A later `set gain=1` came too late, and said to use `--mend`. That mend exited 0, and the gain stayed 2.
- **Promise:** If `set` comes too late, a mend is then taken.
- **Cause:** `goes_by_its_file` in `mend/settings.rs` compares the new file with the old one, and not with the value in force.
- **Fix:** A process that has not ended also goes by its file if that gives the value which the last, late `set` of a key asked for (`is_put_back`). It then counts as changed, in a mend [that changes nothing else](../repairs/unrelated-mend-makes-a-refused-set.md).
- **Cost:** That mend is refused until the file has the other values that were set, or a late `set` has asked for the file's.
- **Test:** `tests/bugs/endings/mend_does_not_put_a_setting_back.py`, and `test_a_mend_puts_a_value_back_only_if_a_late_set_has_asked_for_it` in `python/tests/test_settings.py`.
