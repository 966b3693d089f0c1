# `init --restored` refused a backup whose folder had held an earlier one

- **Found by:** An independent tester (a model), given [the fix that caused it](operator-backup-copied-over-a-directory-log.md) to break.
- **How it showed:** A directory store was backed up twice to one folder. That backup, copied to an empty place, was said to be mixed with a newer log.
- **Cause:** It has both nights' counts, just as a store has that an older backup was copied over.
- **Fix:** The note of the count is one file, so it is that of whichever was copied last. Only a count that is no lower than the note is now a sign.
- **Test:** `tests/bugs/operator/refreshed_backup_of_a_directory_store_is_refused.py`.
- **Limit:** An older backup that is copied without replacing newer files (`cp -u`) gives the very files of a refreshed backup. It is taken, with the newer log, and the manual says to empty the directory first.
