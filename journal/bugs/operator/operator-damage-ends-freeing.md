# One damaged byte ended `export --free` for good

- **Found by:** An independent tester (a model).
- **How it showed:** Every later run exited 1 and freed nothing, even of sound sinks. It advised an `--offset` that `--free` refused.
- **Cause:** Any damage was taken as a failure of the whole export.
- **Fix:** Each sink is archived and freed as far as it can be read. `--free --offset` gives the lost bytes up, after checking that nothing readable lies before the offset.
- **Test:** `freeing_stops_at_damage_and_skips_nothing_else`, and `tests/bugs/operator/freeing_export_never_gets_past_lost_output.py`.
- **Limits:** While a chapter of the index is lost, no object is deleted, since one that is listed elsewhere may have more segments there.
