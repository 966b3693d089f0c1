# A mend of a job with backlogs on unlike disks is refused

- **Found by:** A new tester (a model), who was given the saving of spilled backlogs to break.
- **How it showed:** `submit --mend` exited 2, and the leader said that it could not restore the backlog. The job went on with the right bytes.
- **Cause:** Not traced; probably [the same](core-restart-on-unlike-disks-is-out-of-memory.md).
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/core/mend_is_refused_on_unlike_disks.py`, which is expected to fail.
