# The copy of a store whose `objects` is a link deletes the original's output

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A store's `objects` was a symbolic link to another folder, which kahn accepts. The store was backed up with `cp -a`, which copies the link. `kahn rm` in the backup exited 0 and deleted the original's saved output. The original was then refused, as if its log had gone back.
- **Promise:** "A copy never changes the original" (docs/backups.md). The manual neither offers nor forbids such a link.
- **Cause:** `Place::in_directory` (crates/store/src/place.rs) knows a store by the inode and birth of `objects`, and follows the link. So the copy passes for the original after a rename, though its log is another.
- **Test:** `tests/bugs/chores/copy_of_a_store_with_linked_objects_deletes_the_originals.py`.
- **Fix:** A linked folder notes which directory is its store, in a file `link`. Any other store can only be read, until `init --moved` or `--restored --take-over`. With no note yet, a link from `cp -a` is known by its times.
- **Cost:** A store with a link that `mv` takes to another disk needs that command.
- **Left:** A copy that keeps no times, and is opened before this release has ever opened the original, takes the note. Links deeper within `objects` are not looked at.
