# A move deleted an empty `replace = true` file under `tail -f`

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** The follower saw nothing.
- **Cause:** It deleted whenever nothing had been written.
- **Fix:** It deletes only a file with no label of this job, which also settles the second half of K16.
- **Test:** `tests/bugs/clients/move_replaces_a_followed_file.py`.
