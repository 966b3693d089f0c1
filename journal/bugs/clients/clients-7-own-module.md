# Workers ran the standard library's module in place of the user's

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** With a `statistics.py` beside the script, `Trial` gave 1.0 and the job 2.0.
- **Cause:** A module was judged to be Python's by its name.
- **Fix:** It is judged by its file. Folders with no `__init__.py` count as the user's too. If a module that was imported earlier
  hides a file of the user's, as `signal` would beside a network file's stage, the stage is refused.
- **Test:** `tests/bugs/clients/own_module_swapped_for_standard_one.py`; the folder in `python/tests/test_states.py`.
