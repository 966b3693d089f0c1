# A file that was being written could be left unpinned

Found by an independent tester (a model).

- **How it showed:** Half of the accepted jobs ended within a record.
- **Cause:** An error from the look that pins the file was dropped, since a kind may also fail there for want of its ports.
- **Fix:** After an error the kind is asked again with its real ports, and that error is passed on.
- **Test:** `tests/bugs/clients/growing_records_left_unpinned.py`.
