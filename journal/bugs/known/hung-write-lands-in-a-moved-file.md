# A hung write landed in a moved file after its job had finished

- **Found by:** A tester (a model), from the known bug K37.
- **How it showed:** One write hung. The job was cancelled, its file was moved, and it was mended twice: the path, and then a parameter. It finished, and the write then replaced a number with the old network's.
- **Cause:** The label that notes the write stays beside the old path. With none at the new one, a mend went by the file's length.
- **Fix:** A mend gives the sink its earlier paths, as the parameter `moved_from`. Until the new path has a label, mends and runs read the notes of those too, and the new label starts with the furthest.
  A path that has another file is left out, since a late write goes to that one. No fence is needed there: a run notes its write and then checks that its file is still at its path.
- **The rest of K37** was already closed: the fence covers `Job::last_run`, which counts runs from their beginning in the log.
- **Tests:** `known/hung_write_lands_in_a_moved_file_after_the_job_has_finished`; `a_write_that_was_noted_at_any_earlier_path_must_be_repeated`.
- **Cost:** The first run after a move looks at the old path, and fails if that gives an error other than "not found".
- **What lost:** Having the mend move the label, which a client that cannot see the files would skip. Copying the file to a new inode, which needs its room twice.
