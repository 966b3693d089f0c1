# A backup from before the upgrade, on a new disk, passes for the original

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A store of 36bdd967 was backed up to a new disk, as the upgrade's second step says. Its `objects/` got the original's inode number.
  Beside the original, the new build ran the backup's job, which wrote test input to the original's file.
- **Promise:** "A copy never changes the original, or what its jobs write outside the store" (docs/backups.md).
- **Cause:** `Lineage::is_of_this_directory` (crates/store/src/origin.rs) tells such a copy by the `born` and `location` of `marks/origin`. 36bdd967 wrote neither, and a missing one counts as equal.
  So no job is inherited, and a user's own sinks would run too. Every backup from before the upgrade stays so.
- **Fix:** With no `born`, `marks/origin` itself decides: a file that was born after it was last written is a copy's (`files::is_copy`).
- **Left:** A copy of such a store that keeps no times, as with `cp -r`, and that also gets the original's inode.
- **Test:** `tests/bugs/upkeep/backup_from_before_the_upgrade_on_a_new_disk_takes_the_originals_file.py`.
- **Cost** (by reading, not timed): One look at a file's times. An original that was itself once moved with `cp -a` can pass for a copy, and its jobs then wait for `--take-over`.
