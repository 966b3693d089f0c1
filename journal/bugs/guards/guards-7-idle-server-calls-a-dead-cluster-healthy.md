# An idle server showed a dead cluster as healthy

Found by an independent tester (a model).

- **How it showed:** For 10 s after its first request in a long time.
- **Cause:** Any beat that a client had not read before counted as fresh.
- **Fix:** It counts from the read before, or from its date if that is later.
- **Test:** `tests/bugs/guards/idle_server_calls_a_dead_cluster_healthy.py`.
