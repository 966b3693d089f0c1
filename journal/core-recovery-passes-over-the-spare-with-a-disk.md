# After a kill, a spilled job can be out of memory beside an idle spare that has a disk

- **Found by:** A new tester (a model), who was given the saving of spilled backlogs to break.
- **How it showed:** Of three like spares one had `--disk`, and the job was given another.
- **Cause:** By reading: a replacement is chosen by memory alone.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/core/recovery_passes_over_the_spare_with_a_disk.py`, which is expected to fail.
