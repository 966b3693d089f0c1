# A mend that renamed a `write_file` deleted its output

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** The file began at value 2,118.
- **Cause:** The new process took itself for a new job's.
- **Fix:** A mend is refused if a new or afresh sink writes a file of the old network. The label would also keep it from being
  deleted.
- **Test:** `tests/bugs/changes/mend_that_renames_write_file_deletes_its_output.py`.
