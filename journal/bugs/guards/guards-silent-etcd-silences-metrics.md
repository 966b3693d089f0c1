# A silent etcd made every scrape time out

- **Found by:** An independent tester (a model).
- **How it showed:** With two live jobs a scrape took 12 s, so `KahnStoreDown` could not fire. The cause given was that no worker is up.
- **Cause:** Each reading had 3 s of its own, one after another.
- **Fix:** All of a snapshot's readings share 8 s, and a log that cannot be read is given as the cause.
- **Test:** `tests/bugs/operator/silent_etcd_silences_the_metrics.py`.
