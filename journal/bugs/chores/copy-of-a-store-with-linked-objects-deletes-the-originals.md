# The copy of a store whose `objects` is a link deletes the original's output

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A store's `objects` was a symbolic link to another folder, which kahn accepts. The store was backed up with `cp -a`, which copies the link. `kahn rm` in the backup exited 0 and deleted the original's saved output. The original was then refused, as if its log had gone back.
- **Promise:** "A copy never changes the original" (docs/backups.md). The manual neither offers nor forbids such a link.
- **Cause:** `Place::in_directory` (crates/store/src/place.rs) knows a store by the inode and birth of `objects`, and follows the link. So the copy passes for the original after a rename, though its log is another.
- **Suggested fix:** Refuse to write if `objects` is a link and the noted location is another directory that still has a store. Have the manual say `cp -aL`.
- **Test:** `tests/bugs/chores/copy_of_a_store_with_linked_objects_deletes_the_originals.py`.

Open.
