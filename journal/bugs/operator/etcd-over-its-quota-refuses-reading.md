# Saved output could not be read while etcd was over its quota

- **Found by:** A model tester.
- **How it showed:** `cat` and `status` exited 1 with `database space exceeded`, while `etcdctl get` worked.
- **Cause:** Every read is a transaction, and an etcd whose file is over the quota refuses even one that only reads.
- **Fix:** When that happens, the same keys are fetched with plain reads, all at one revision, and the comparisons are made here (`store/src/etcd/reads.rs`).
- **Test:** `tests/bugs/operator/etcd_over_its_quota_refuses_reading.py`.
- **Cost and limits:** A read takes a few round trips while etcd is that full. Only writers now try to make room.
