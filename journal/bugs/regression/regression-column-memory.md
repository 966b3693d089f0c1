# A column in a Python state cost its whole table at a restore

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** 304 MiB of 291 after one kill.
- **Cause:** Each view came back in blank memory as large as its owner. The guess that untouched pages cost nothing was wrong: a
  strided view touches them all.
- **Fix:** An array that overlaps no other comes back compact, with its byte order and its order of axes.
- **Test:** `tests/bugs/clients/column_in_python_state_takes_its_tables_memory.py`.
