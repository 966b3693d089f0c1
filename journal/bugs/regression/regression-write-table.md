# `write` refused a DataFrame of the port's own type

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** It took the columns' names for values.
- **Cause:** The check for loss iterated the object.
- **Fix:** Whatever has `__array__` is compared as that array. An `np.float64` in a list may be rounded, as the `float` that it
  is.
- **Test:** `tests/bugs/clients/exact_table_is_refused_by_write.py`.
