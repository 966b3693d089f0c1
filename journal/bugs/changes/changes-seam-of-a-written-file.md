# The seam of a `write_file` sink was always 0

- **Found by:** An independent tester (a model).
- **How it showed:** The `mend` event said 0 for a file that changed at byte 800.
- **Cause:** The seam was the count of bytes saved in the store.
- **Fix:** The sink's state is asked, through `Kind::offset_in_file`.
- **Test:** `tests/bugs/clients/seam_of_a_written_file_is_zero.py`.
