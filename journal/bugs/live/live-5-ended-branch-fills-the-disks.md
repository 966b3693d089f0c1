# One branch that ended early made a job fill the disks

Found by an independent tester (a model).

- **How it showed:** A job took 2 s of one antenna. Nothing was freed after that, and the other antennas became zeros.
- **Cause:** A job's antennas are kept from the least offset that any needs, and a source that is over with input unread counted as needing all.
- **Fix:** The leader names the sources that are over in the checkpoint, and those have no say. Input in the store that nothing has read is kept as before, and so is that of a job which a deadlock stops.
- **Test:** `tests/bugs/live/one_ended_branch_fills_the_disks.py`.
