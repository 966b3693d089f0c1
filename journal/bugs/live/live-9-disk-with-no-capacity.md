# A disk with no capacity filled its file system

Found by an independent tester (a model).

- **How it showed:** With under 256 MiB free, `--disk-size 4MiB` took all 20 MiB.
- **Cause:** A capacity of 0 has a reserve of 0, and so counted as having room and as never short.
- **Fix:** Such a disk is full, short and unfit: it takes nothing, frees what no job keeps, and is replaced as a holder.
- **Test:** `tests/bugs/live/disk_with_no_capacity_is_filled_and_never_freed.py`.
- **Still open:** A full disk still takes the two minutes after the oldest checkpoint, even if that passes its size (K11). Without them the job could never free it.
