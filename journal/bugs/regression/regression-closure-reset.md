# A restore reset a closure that the state took from the stage

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** A total of 8,015 for 11,175 after a kill, with exit 0.
- **Cause:** Every function of the stage was saved by name alone.
- **Fix:** Only one with no cells, attributes or mutable defaults is. Any other is saved with its data, and only its code is
  named.
- **Test:** `tests/bugs/clients/restore_resets_closure_in_python_state.py`.
