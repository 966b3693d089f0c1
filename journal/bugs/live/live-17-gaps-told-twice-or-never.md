# Gap events were repeated after a pause of the log, and died with a capture

Found by an independent tester (a model).

- **How it showed:** After etcd had paused, a gap was placed twice. A killed capture took the events of up to 120 s of gaps along.
- **Cause:** Holders looked for a repeat only among the job's recent events, which chapters take away. Captures kept their tally in memory.
- **Fix:** The record that adds a `gap` event also says how far each source's gaps are told, and the job keeps that. Both kinds of writer tell only what lies beyond it.
- **Test:** `tests/bugs/live/gap_is_logged_twice_after_the_log_pauses.py` and `killed_capture_takes_its_gap_events_along.py`.
- **Cost:** A number for each lossy source in the log. A capture that runs across the upgrade counts its earlier gaps once more.
