# `write` saved NaN for `None`, and the data under a mask

- **Found by:** An independent tester (a model).
- **How it showed:** The mean of a wholly flagged channel was saved as 0, with exit 0.
- **Cause:** The check returned the changed value, so `None` meant that nothing had changed. `np.asarray` strips a mask.
- **Fix:** Both are refused.
- **Test:** `tests/bugs/clients/none_and_masked_values_are_written_as_numbers.py`.
