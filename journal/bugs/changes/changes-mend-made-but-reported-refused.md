# `--mend` made the mend and then exited 2

Found by an independent tester (a model).

- **How it showed:** When the input file was growing.
- **Cause:** The submission that follows pinned the file again.
- **Fix:** That of `journal/bugs/clients/clients-11-grown-log-cannot-resume.md`.
- **Test:** `tests/bugs/changes/mend_is_made_but_reported_refused.py`.
