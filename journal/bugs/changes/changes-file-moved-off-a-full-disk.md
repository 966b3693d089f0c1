# A mend to a file that was moved off a full disk was refused

- **Found by:** An independent tester (a model).
- **How it showed:** It said that the sink had saved more since the checkpoint, and the job's cause became a missing file.
- **Cause:** Any changed parameter made the mend need a checkpoint that is level with the sink. The run that was to take one used the old path.
- **Fix:** A sink whose path is all that differs writes what it would have, so it keeps its checkpoint and replays. If its input changes too, the moved file is now asked whether it is ahead.
- **Test:** `tests/bugs/clients/file_cannot_be_moved_off_a_full_disk.py`.
