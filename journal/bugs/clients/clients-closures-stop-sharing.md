# Closures stopped sharing their variable on workers

- **Found by:** An independent tester (a model).
- **How it showed:** A gain that one function loaded was not applied by the other, with exit 0.
- **Cause:** cloudpickle makes new cells for each function. Only states had been mended for that.
- **Fix:** A variable that any function sets with `nonlocal` is one cell in the packed stage.
- **Test:** `tests/bugs/clients/closures_stop_sharing_their_variable_on_workers.py`.
