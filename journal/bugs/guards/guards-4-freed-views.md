# `export --free` hid a dead antenna and blanked the figures

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** `healthy` for 30 s after each export, and no figures for the rest of the night. The same as find 18 of the
  changes.
- **Cause:** Views read freed bytes, failed, and their error was dropped.
- **Fix:** `last_rows` leaves freed rows out. While the antennas' recent reports are not all there, the verdict is `unchecked`
  unless what is left raises an alarm.
- **Test:** `tests/bugs/guards/freeing_export_hides_dead_antennas_and_figures.py`,
  `tests/bugs/changes/freeing_export_hides_a_dead_antenna.py`.
