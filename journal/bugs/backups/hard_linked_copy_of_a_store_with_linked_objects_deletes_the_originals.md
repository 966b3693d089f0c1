# A hard-linked copy of a store with linked objects deletes the original's

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A store's `objects` was a symbolic link. `rm` in its `cp -al` copy exited 0, and deleted the original's output.
- **Promise:** A copy never changes the original (docs/backups.md).
- **Cause:** `Link::of` (crates/store/src/link.rs) knows a link by its inode, which `cp -al` keeps.
- **Fix:** The note has the place of the store's own folder, and not the link's inode. So a link may also be made anew. That costs nothing.
- **Test:** `tests/bugs/backups/hard_linked_copy_of_a_store_with_linked_objects_deletes_the_originals.py`.
