# Spilled backlogs that fit only the right one of unlike disks are out of memory after a restart of all workers

- **Found by:** A new tester (a model), who was given the saving of spilled backlogs to break.
- **How it showed:** Two workers with disks of 120 and 200 MiB were killed and started as they were. The job stopped as out of memory, and `submit` did not resume it. df82f81, which saved no such backlog, went on.
- **Cause:** By reading: `plan_on_disks` places by memory alone, and never matches backlogs to disks.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/core/restart_on_unlike_disks_is_out_of_memory.py`, which is expected to fail.
