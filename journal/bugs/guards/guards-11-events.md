# `set`, mend and spill events did not open, and were counted as others

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A JavaScript error, and two moves that never were.
- **Cause:** They had no sort of their own.
- **Fix:** They have.
- **Test:** `tests/bugs/guards/page_cannot_open_changes_and_mends.py`, in a browser.
