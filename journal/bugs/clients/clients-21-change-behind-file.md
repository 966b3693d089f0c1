# `set`, `stop` and `--mend` took effect behind what `write_file` had written

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** `stop` cut the file, and `set` failed the job for good. The same as find 5 of the changes.
- **Cause:** Only users' sinks had their progress logged, and that lags by 0.1 s.
- **Fix:** Its progress is logged too. A sink can also say what it has left to repeat, which `write_file` knows from its file and
  label; changes and stops wait for that.
- **Test:** `tests/bugs/clients/set_or_stop_behind_written_file.py`,
  `tests/bugs/changes/set_or_mend_after_a_halt_breaks_write_file.py`.
