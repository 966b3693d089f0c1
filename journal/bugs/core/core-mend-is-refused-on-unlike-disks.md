# A mend of a job with backlogs on unlike disks is refused

- **Found by:** A new tester (a model), who was given the saving of spilled backlogs to break.
- **How it showed:** `submit --mend` exited 2, and the leader said that it could not restore the backlog. The job went on with the right bytes.
- **Cause:** The guess was [placement](core-restart-on-unlike-disks-is-out-of-memory.md), but the mend was still refused once that was fixed. The leader took a disk's size to be its free room and what it held, which left out what queues had borrowed and not used.
- **Fix:** A worker's status gives the size. That changes the protocol.
- **Test:** `tests/bugs/core/mend_is_refused_on_unlike_disks.py`.
