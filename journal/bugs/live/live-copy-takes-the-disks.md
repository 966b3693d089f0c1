# A copy of a store took the original's disks

- **Found by:** An independent tester (a model).
- **How it showed:** After the night was removed in the copy, its kept samples were overwritten, and the original's night was paused for good.
- **Cause:** A disk's label holds only the cluster's id, which a copy has too.
- **Fix:** A disk notes its store's location, inode and etcd. A store with none of those is refused, unless the noted directory is gone or empty, as after a move.
- **Test:** `tests/bugs/live/copy_of_a_store_uses_up_the_originals_disks.py`.
- **Limits:** A disk of an earlier release goes to the first store that uses it, unless that [knows itself for a copy](live-copy-takes-an-earlier-releases-disks.md). A bucket of the same name on another server passes for the original.
- **What failed:** A store that had moved, and left a link at its old path, was refused its disks, as a new tester (a model) showed: `tests/bugs/live/moved_store_with_a_link_loses_its_disks.py`. A path that leads to this store now counts as a move.
