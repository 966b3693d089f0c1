# A copy of a store with a linked log removes the original's job

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A store's `log` was a symbolic link. `rm` in its `cp -a` copy exited 0, and the original no longer had the job.
- **Promise:** A copy never changes the original (docs/backups.md).
- **Cause:** crates/store/src/link.rs guards only `objects`, so the copy appends to the original's log.
- **Fix:** All four folders of a store are guarded so. It costs four more looks at each opening.
- **Test:** `tests/bugs/backups/copy_of_a_store_with_a_linked_log_removes_the_originals_job.py`.
