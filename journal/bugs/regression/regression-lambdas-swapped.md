# A mend swapped the lambdas in a Python state

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** Swapping two lines gave each `defaultdict` the other's default, with exit 0.
- **Cause:** Code of one name was told apart by its order.
- **Fix:** It is told apart by a digest of what it does, and else only if exactly one has changed. Classes of one name are not
  looked up across a mend at all.
- **Test:** `tests/bugs/clients/mend_swaps_lambdas_in_python_state.py`.
