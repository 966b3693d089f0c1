# A worker ran its own kind in place of a built-in one of that name

Found by an independent tester (a model).

- **How it showed:** After a drain, 2,000 of 3,000 values were wrong, with exit 0.
- **Cause:** Only the job's fingerprints were compared, and a built-in kind has none.
- **Fix:** A build that has a fingerprint for one of the kinds for which the job has none is unfit, as a worker and in `submit`.
- **Test:** `tests/bugs/operator/worker_runs_its_own_kind_for_a_built_in.py`.
