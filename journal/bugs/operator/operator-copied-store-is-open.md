# A bucket that was moved to a directory could be read by every user

- **Found by:** An independent tester (a model).
- **How it showed:** After a mirror with umask 022 and `init --moved`, `nobody` read the output of a later job.
- **Cause:** Only folders that kahn made itself were private, and a copy has its copier's modes.
- **Fix:** `kahn init` closes the descriptor and the store's folders to all but their owner. So does any writer that finds them open beyond their group, since a copy with its own log needs no `init`.
- **Test:** `tests/bugs/operator/bucket_moved_to_a_directory_is_open_to_all.py`, and `a_copy_without_empty_folders_is_whole_at_once_and_is_closed_to_others`.
- **Cost:** A store that was shared with a group must be shared again after `init`. Where modes cannot be set, there is a warning.
