# After one damaged chapter of a job's index, `export --free` deletes no object

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** Each `export --free` exited 1, and all objects stayed, even if the chapter's output had long been freed.
- **Cause:** By reading: `delete_freed` fails at any chapter that it cannot read. Skipping it might delete an object that the chapter still needs.
- **Fix:** With a chapter lost, it lists the job's output, and deletes an object only if the freed bytes that it knows of are the object's whole length.
- **Cost:** That listing. Objects that the lost chapter names stay until `rm`.
- **Test:** `tests/bugs/operator/freeing_export_never_gets_past_a_lost_chapter.py`.
