# An `init --new-key` that etcd refused left the store a copy of itself

- **Found by:** A model tester.
- **How it showed:** With etcd's alarm up, `--new-key` exited 1. Every command then refused the store as a copy, and `--moved` failed for lack of space.
- **Cause:** The descriptor was replaced before etcd was known to take a write, and `init` exited before it had made room.
- **Fix:** `init` first waits up to 15 s for etcd to take writes, while it makes room, and changes nothing until then.
- **Test:** `tests/bugs/operator/failed_new_key_makes_the_store_a_copy.py`.
- **Cost and limits:** If etcd fills or dies between the two writes, the store still passes for a copy until `init --moved`, which now makes room too.
