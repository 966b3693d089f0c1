# A changed `initial` was not noticed

Found by an independent tester (a model).

- **How it showed:** A job with output but no checkpoint took the mend, and then failed as not deterministic.
- **Cause:** `is_changed` ignored `initial`, so no sink was checked.
- **Fix:** The reader of a changed `initial` counts as changed.
- **Test:** `tests/bugs/leads/mend_of_initial_before_a_checkpoint_diverges.py`.
