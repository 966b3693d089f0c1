# A copy of a store with linked jobs deletes the original's

- **Found by:** A tester (a model), by reading which links are guarded.
- **How it showed:** A store's `objects/jobs` was a symbolic link to another disk. It was copied with `cp -a`, where the manual asks for `cp -aL`. `kahn rm` in the copy exited 0, and the original's saved output was gone. With the link at `objects` the copy is refused. 36bdd967 does the same.
- **Promise:** "A copy never changes the original" (docs/backups.md). "If one of a store's folders is a symbolic link, a copy of that link can only be read" (CHANGELOG.md).
- **Cause:** `links` (crates/store/src/link.rs) looks only at the four top folders. A link at `objects/jobs`, or at one job's folder, has no note.
- **Test:** `tests/bugs/upgrades/copy_of_a_store_with_linked_jobs_deletes_the_originals.py`.
- **Fix:** `objects/jobs` is guarded too. Its note is a file, and only folders are taken for jobs.
- **Left:** A link further down, such as one job's folder.
