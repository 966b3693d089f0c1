# A file system's snapshot of a store took the original's disks

- **Found by:** An independent tester (a model).
- **How it showed:** The snapshot was mounted beside the original. Once the night was removed there, its workers overwrote the samples that the original kept.
- **Cause:** A disk went to any store with the inode that it had noted, and a snapshot has the original's inodes.
- **Fix:** Disks go by the rule of `write_file`'s labels: the inode doesn't count if the noted store is in sight on another device.
- **Test:** `tests/bugs/live/snapshot_of_a_store_uses_up_the_originals_disks.py`.
- **Cost:** A second mount of a network file system, with a device of its own, is refused while the first is in sight. The message names the file to delete.
- **Limits:** A snapshot passes for the original if that is out of sight, as it does for `write_file`.
