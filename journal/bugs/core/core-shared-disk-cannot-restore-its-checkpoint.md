# With disks on one file system, a checkpoint was committed that could not be restored

**Found by:** an independent tester (a model).

**How it showed:** Three workers of 128 MiB had their `--disk` folders on one file system with 420 MiB of room, and a standing backlog
of 160 MiB each. After one was killed and started again, 32 restores failed in 45 s, and the job was `paused` for good.

**Cause:** A restore puts a backlog wholly on disk, though half of it had been in memory. The check before a commit allows for that,
but it counted the free space once for each worker.

**Fix:** A worker's status names its file system, by the machine's boot and the device, and says what is free there. Planning takes a
backlog's room from both the worker's disk and the file system. So such a checkpoint is refused, and a restore that doesn't fit waits
instead of failing.

**Test:** `tests/bugs/core/shared_disk_cannot_restore_its_checkpoint.py`, and `a_file_system_that_workers_share_counts_once`.

**Cost:** That job has no checkpoint while its backlogs stand, as `status` says, so a recovery replays them and its live input is
not freed. Folders with separate quotas on one device count as one, of the least room.

**Notes:** Restoring the end of a backlog into memory would let this checkpoint be committed. That was not built: the shared count
is needed either way. Storage that is shared under several devices, as by containers' overlays or over a network, is not recognized.
