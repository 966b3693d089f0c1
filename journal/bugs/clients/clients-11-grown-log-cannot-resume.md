# A job could not be resumed once its log file had grown

Found by an independent tester (a model).

- **How it showed:** `submit` refused the same network file as a different network.
- **Cause:** It pinned the file's present length, and compared that with the old one.
- **Fix:** A job that is not final is resumed with its own pins, as in `journal/bugs/changes/changes-7-replaced-input-spliced.md`.
- **Test:** `tests/bugs/clients/grown_log_cannot_resume.py`.
