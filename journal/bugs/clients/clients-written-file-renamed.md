# `write_file` went on in a file that had been renamed

- **Found by:** An independent tester (a model).
- **How it showed:** The file was renamed and another put in its place, as `logrotate` does. The job finished with exit 0.
- **Cause:** It checked only that its open file still had a name.
- **Fix:** At each checkpoint and at the end, `path` must lead to that very file.
- **Test:** `tests/bugs/clients/written_file_swapped_by_renaming_goes_unnoticed.py`.
