# A memoryview in a set fails the recovery

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A state had a set of `memoryview`s of `bytes`. The job failed with "TypeError: unhashable type: 'numpy.ndarray'". A dict's keys do the same in one Python. 36bdd967 runs it rightly.
- **Promise:** `memoryview`s behave as before (docs/python-stages.md).
- **Cause:** `saving._memoryview` makes the view over a NumPy array, and a view can be hashed only if its object can.
- **Fix:** A read-only view of `bytes` or of a mapped file is restored over `bytes`.
- **Tests:** `tests/bugs/states/memoryview_in_a_set_fails_the_recovery.py`, and `test_views_of_bytes_are_still_keys`.
