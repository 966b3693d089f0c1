# After a recovery, a night with a silent antenna was `healthy`

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** For one scrape.
- **Cause:** The journal's earlier readings were dropped with the run's counters.
- **Fix:** The last one is kept for the losses.
- **Test:** `tests/bugs/guards/recovery_makes_a_silent_antenna_healthy.py`.
