# A backup on a new disk passed for the original

- **Found by:** A tester (a model).
- **How it showed:** It wrote the original's file, and the original's job failed.
- **Cause:** A store with its own log was known by the inode of `objects/` alone, and the first directories of two new disks get the same.
- **Fix:** `marks/origin` also has the time of birth and the location. A directory with another birth, or whose twin is in sight on another device, is a copy. If it has the original's inode, its name in labels and on disks gets a suffix.
- **Test:** `a_copy_that_has_got_the_originals_inode_is_a_copy`; `leads/copy_on_a_new_disk_takes_the_originals_file`.
- **Cost:** Three optional fields. An earlier release's store gets them from its first writer, so a backup from before that is still known by its inode alone.
