# A failed take-over of linked objects shuts the original out

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A store's `objects` was a symbolic link. In its `cp -a` copy, `init --restored --take-over` was refused for a wrong `--etcd`. From then on the original refused input, and called itself a copy.
- **Promise:** A copy never changes the original (docs/backups.md).
- **Cause:** `Site::init` (crates/store/src/init.rs) calls `claim_link` before its checks of the store and of etcd.
- **Fix:** The links are claimed after those checks, just before the key is replaced. That costs nothing.
- **Test:** `tests/bugs/backups/failed_take_over_of_linked_objects_shuts_the_original_out.py`.
