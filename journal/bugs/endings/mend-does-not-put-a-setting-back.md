# A mend does not put a setting back

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** The file had the gain 1, and `set` made it 2. A later `set gain=1` came too late, and said to use `--mend`. That mend exited 0, and the gain stayed 2.
- **Promise:** If `set` comes too late, a mend is then taken.
- **Cause:** `goes_by_its_file` in `mend/settings.rs` compares the new file with the old one, and not with the value in force.
- **Suggested fix:** Go by the file also if it gives the value that the late `set` asked for.
- **Test:** `tests/bugs/endings/mend_does_not_put_a_setting_back.py`.
