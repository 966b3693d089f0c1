# A directory store that was backed up with `mc mirror` could not be restored

- **Found by:** An independent tester (a model).
- **How it showed:** Commands called the objects older than the log, and `init --restored` said that the log had lost a folder.
- **Cause:** The tool copies no empty folders. The objects' mark was one, and so are some of a log's.
- **Fix:** Marks are empty files. A log's missing folders are made again when it is opened, but only if it is whole without them.
- **Test:** `tests/bugs/operator/mirrored_directory_store_cannot_be_restored.py`, `a_copy_without_empty_folders_is_whole_at_once_and_is_closed_to_others` and `a_lost_folder_that_held_something_is_not_made_again`.
- **Cost:** None. Such a backup of an earlier build's store lacks its mark, and needs `init --restored`.
