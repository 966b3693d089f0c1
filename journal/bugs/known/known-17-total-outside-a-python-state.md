# A total outside a Python stage's state was lost at a recovery

- **Found by:** The project's own notes (K17).
- **How it showed:** A stage counted in a global set, and wrote the count in `finish`. After a kill it saved 100 for 200, with exit 0.
- **Cause:** The trials compared only one firing's output, in which such a total has no part.
- **Fix:** `stages/outside.py` sums the stage's attributes, globals, class attributes, defaults and closures after an instance's first firing, and again before
  every save. A change fails the job by name. Arrays may be scratch space, so the trials compare what a new and an old instance write to them.
- **Test:** `tests/bugs/clients/global_total_in_python_is_lost_at_a_kill.py`, and `python/tests/test_outside.py`.
- **Cost:** Up to a MiB is pickled for each such value at a save. A stage with a cache of its own in a dict, which the manual forbade, now fails.
- **What failed, and what is left:** Saving such values with the state would carry a cache of old code's results over a mend. At first a closure that the state held counted as outside it, which `clients/restore_resets_closure_in_python_state.py` caught. Comparing arrays by bytes
  missed 2.0 against 3.0, whose changed byte is the same. An array that is first added to after the trials, and state inside a package's object, are still missed.
