# After one damaged chapter of a job's index, `export --free` deletes no object

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** Each `export --free` exited 1, and all objects stayed, even if the chapter's output had long been freed.
- **Cause:** By reading: `delete_freed` fails at any chapter that it cannot read. Skipping it might delete an object that the chapter still needs.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/operator/freeing_export_never_gets_past_a_lost_chapter.py`, which is expected to fail.
