# A new leader forgot stalls

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Once the longest stall had ended, a job with another was `healthy` for good.
- **Cause:** The log keeps only the longest, and workers told each stall once.
- **Fix:** A worker keeps its committed stalls until they end, and tells them to each new leader, which logs no second event.
- **Test:** `tests/bugs/guards/stall_is_forgotten_at_a_change_of_leader.py`.
- **What failed, and what is left:** Logging every open stall would have put thousands in each snapshot of the log.
