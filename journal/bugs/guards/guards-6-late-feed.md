# A job far behind one of its feeds was `healthy`

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A narrow feed was 30 s late beside a wide one.
- **Cause:** Unread bytes and rates were summed over all sources, and antennas' rates were taken over the job's age.
- **Fix:** Shards report where each live source stands. The latest counts, at its own rate, and antennas' rates are taken from
  their own start.
- **Test:** `tests/bugs/guards/late_live_input_is_called_healthy.py`.
- **What failed, and what is left:** The counters now have an entry for each live source. The two cases with an early or late
  start have no test.
