# `np.nan` was another object on workers, and print options were dropped

- **Found by:** An independent tester (a model).
- **How it showed:** `reading is MISSING` was false, and `str(array)` had eight digits, with exit 0.
- **Cause:** A pickle copies a float. Of NumPy's settings only `seterr` travelled.
- **Fix:** NumPy's and `math`'s NaN are named, in a stage and in its state. Print options travel with the other settings.
- **Test:** `tests/bugs/clients/numpys_nan_and_print_options_differ_on_workers.py`, and two tests in `python/tests/test_faithful.py`.
- **Cost:** Such a stage is packed otherwise than before, so its script must mend a job of an earlier release.
- **What is left:** Any other float is a copy, as a `float("nan")` of the script's own is (`test_a_scripts_own_nan_is_itself_in_a_stage`, expected to fail).
