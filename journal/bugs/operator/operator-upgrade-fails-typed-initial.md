# After an upgrade, a job with `initial` on a typed channel could not go on

Found by an independent tester (a model).

- **How it showed:** It failed with "its network cannot be loaded".
- **Cause:** The first release stored no graph, and its `initial` values were bits. The network was resolved by today's rules.
- **Fix:** Such a network is resolved with its values as bits.
- **Test:** `tests/bugs/operator/upgrade_fails_job_with_typed_initial.py`.
