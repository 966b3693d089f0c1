# With S3 slow, `status` showed a job of a store that was gone

- **Found by:** A tester (a model).
- **How it showed:** A night that had not begun was shown as finished.
- **Cause:** A client's bookmark was checked against its own cluster's keys, which stay in etcd when the prefix is emptied and set up again.
- **Fix:** `kahn init` notes under `kahn/tenants/` which cluster a location has, and another's bookmark is not used.
- **Test:** `operator/status_without_s3_shows_a_store_that_is_gone`.
- **Cost:** One key. Of two buckets of one name that share an etcd, only the one that was set up last has a status without S3.
