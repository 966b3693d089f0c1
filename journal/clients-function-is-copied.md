# A restore copied a decorated function, and a sentinel in a namespace

- **Found by:** An independent tester (a model).
- **How it showed:** `state.phase is tracking` was false after a kill, with exit 0.
- **Cause:** Only a function with no data and no namesake had a name. The search for constants did not enter a `SimpleNamespace`.
- **Fix:** Any other function of the stage is a constant for as long as its variables are unchanged, and namespaces are searched.
- **Test:** `tests/bugs/clients/restore_copies_a_decorated_function.py`, `tests/bugs/clients/restore_copies_a_sentinel_in_a_namespace.py`, and `test_restored_functions_are_themselves_unless_their_variables_have_changed`.
