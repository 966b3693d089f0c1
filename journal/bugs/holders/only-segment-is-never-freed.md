# A disk never freed its only segment

Found by a tester (a model), at 36bdd967.

- **How it showed:** Workers of 64 MiB with disks of 20 GiB dropped all that they heard after 35 s, with no job.
- **Cause:** Segments were sized by `--disk-size`, but the index was full first, and the open segment is never freed.
- **Fix:** The holder closes a segment that takes an eighth of what the disk, its file system or the index can hold.
- **Tests:** `antennas/full_index_never_frees_the_open_segment`.
- **Cost:** None.
