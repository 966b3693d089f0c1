# After a kill, a spilled job can be out of memory beside an idle spare that has a disk

- **Found by:** A new tester (a model), who was given the saving of spilled backlogs to break.
- **How it showed:** Of three like spares one had `--disk`, and the job was given another.
- **Cause:** A replacement was chosen by memory alone.
- **Fix:** If a checkpoint with tokens fits no choice by memory, the leader tries choices in which 1, 2, 4 and so on of the workers are those with the largest disks. If there is no such worker, a job that has run since it was submitted is `paused`, provided its backlog is more than their memory could have held. The advice names `--disk` whenever disks would do.
- **Test:** `tests/bugs/core/recovery_passes_over_the_spare_with_a_disk.py` and `kill_leaves_only_a_worker_with_no_disk.py`.
