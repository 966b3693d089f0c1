# An error in a view cleared its alarms

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A NaN in a figure made a job with an alarm `healthy`.
- **Cause:** Errors were flattened away.
- **Fix:** There is a verdict `unchecked`, given in one place for every reading that is missing: the log, the counters, the
  journal, a view, or a second reading. Alarms are parsed apart from figures, and count for only 30 s.
- **Test:** `tests/bugs/guards/alarm_is_dropped_when_its_view_has_an_error.py`.
