# A copy of a store adds to a finished file whose label was deleted

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A store was backed up while a job wrote a file. The job finished, and the file's label was deleted. The backup was then tried out beside the original.
  Its job ran with no `init`, and added a test line to the original's finished file.
- **Promise:** "A copy never changes the original, or what its jobs write outside the store: a job that came with it waits if it has a `write_file`" (docs/backups.md).
  Of the label and the fence: "You can delete both once the job has ended" (docs/files.md).
- **Cause:** `open_output` (crates/external/src/files/write.rs) holds a job in a copy only if the label names another store, the state is of the first format, or the file does not exist.
  With no label it checks the file's beginning, puts a label of its own, and then appends, and writes over zeros. So tidying a label away counts as the word to take over.
  By the same test, a copy takes a file that exists, is empty or matches, and that the original has yet to begin (read only).
- **Fix:** Every `write_file` in a copy waits for `init --restored --take-over`, as a user's own sink does.
- **Cost:** Deleting the label is no longer enough to hand a file to a copy.
- **Test:** `tests/bugs/upkeep/copy_adds_to_a_finished_file_whose_label_was_deleted.py`.
