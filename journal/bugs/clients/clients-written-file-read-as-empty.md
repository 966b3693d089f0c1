# `cat` and `export` gave nothing for a `write_file` sink

- **Found by:** An independent tester (a model).
- **How it showed:** They gave 0 bytes and exit 0, as did `Job.read`.
- **Cause:** Such a sink saves nothing in the store, which looked like an empty output.
- **Fix:** `cat` refuses, and `export` leaves it out. Both name the file.
- **Test:** `tests/bugs/clients/written_file_is_read_as_empty.py`.
- **Notes:** A `write_file` that a mend has removed, and a user's own sink that writes elsewhere, still read as empty (`clients/removed_write_file_is_read_as_empty`, expected to fail).
