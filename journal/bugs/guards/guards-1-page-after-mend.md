# After a mend, the page and the metrics crashed

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** The server panicked at every start once a mend had removed a process, or gave a sink's bytes to another
  stage. The same as find 10 of the changes.
- **Cause:** It indexed the present graph's stages with the sinks' old numbers.
- **Fix:** Sinks are looked up by name. A panic in showing one job now costs only that job's part.
- **Test:** `tests/bugs/guards/web_server_dies_after_a_mend.py`, `tests/bugs/changes/watch_crashes_after_a_mend.py`.
