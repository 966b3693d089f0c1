# A 17th view's alarms were dropped from a `healthy` job

- **Found by:** An independent tester (a model), by reading; then shown with a test.
- **How it showed:** The job was `healthy` while that view raised an alarm.
- **Cause:** Only 16 views are read, and the rest were not counted.
- **Fix:** Such a job is `unchecked`, and the page says why. Reading all of them would cost the store calls without bound.
- **Test:** `tests/bugs/guards/seventeenth_views_alarm_is_dropped.py`.
- **Cost:** A job with more than 16 views is never `healthy`.
