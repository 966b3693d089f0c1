# A copy of a store took disks that an earlier release had written

- **Found by:** An independent tester (a model).
- **How it showed:** An upgrade was rehearsed on a copy, with the workers' usual `--disk`. That shut the original's workers out, and once the night was removed in the copy, its kept samples were overwritten.
- **Cause:** Earlier releases wrote no `store` file on a disk, and any store of the cluster could take a disk without one.
- **Fix:** A store that came with jobs as a copy refuses such a disk if it holds data, until `kahn init --restored`.
- **Test:** `tests/bugs/live/upgrade_rehearsed_on_a_copy_uses_up_the_originals_disks.py`.
- **Cost:** A store that moves to another file system between its upgrade and its workers' first start looks like a copy, and needs that command too.
- **Limits:** A copy from before this release first wrote to the store cannot be told from the original, and neither can a file system's snapshot, until the disk names its store. Its files are those of a store that is simply upgraded, which must open its disks. That stays open: `tests/bugs/live/copy_from_before_the_upgrade_takes_the_originals_disks.py`.
