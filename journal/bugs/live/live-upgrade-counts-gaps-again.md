# After an upgrade, a capture logged its job's earlier gaps again

- **Found by:** An independent tester (a model).
- **How it showed:** 413,000 bytes were lost, and the events counted 813,000.
- **Cause:** The count of what events have told is new in log 5, and was taken to be 0 in an older log.
- **Fix:** A capture that finds no count subtracts what the job's `gap` events say.
- **Test:** `tests/bugs/live/upgrade_counts_a_captures_gaps_again.py`.
