# A snapshot of etcd that is older than the store cannot catch up

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A second store was made on a shared etcd after its last snapshot, and a job finished there. etcd was lost and put back. `init --restored --take-over` exited 1, saying that etcd "doesn't hold this store's log". The job's output could not be read, though the store has a whole copy of the log.
- **Promise:** "`--restored` catches up from the log's copy among the objects, however old the snapshot is" (docs/backups.md).
- **Cause:** `Home::open` (crates/store/src/home.rs) needs the key `last` even with `Claim::Disregard`, and only a new store makes that key.
- **Test:** `tests/bugs/chores/snapshot_from_before_the_store_cannot_catch_up.py`.
- **Fix:** With `--restored --take-over`, a store that has a copy of its log makes the empty log if etcd lacks one, and catches up. At other URLs of etcd that takes `--catch-up`, since they may be a mistake.
- **Cost:** A user who runs that command on an empty etcd, before putting the snapshot back, is no longer refused. The store catches up as it would have with the snapshot.
