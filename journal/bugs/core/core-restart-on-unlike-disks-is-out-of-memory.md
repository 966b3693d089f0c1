# Spilled backlogs that fit only the right one of unlike disks are out of memory after a restart of all workers

- **Found by:** A new tester (a model), who was given the saving of spilled backlogs to break.
- **How it showed:** Two workers with disks of 120 and 200 MiB were killed and started as they were. The job stopped as out of memory, and `submit` did not resume it. df82f81, which saved no such backlog, went on.
- **Cause:** Placement knew only of memory, and every backlog had to go to a disk.
- **Fix:** If the usual places don't fit, a search (`plan/packing.rs`) gives each backlog's reader a worker, and the rest is placed around those. A backlog that its worker's disk cannot take is restored into memory. The search gives up after a million steps, so a very tight packing of many backlogs can still be missed.
- **Test:** `tests/bugs/core/restart_on_unlike_disks_is_out_of_memory.py`. A third of the simulator's backlogs on several machines now have unlike disks.
