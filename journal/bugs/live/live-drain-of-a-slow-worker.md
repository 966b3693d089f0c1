# `drain` skipped its checks for a worker that was slow to answer

- **Found by:** An independent tester (a model).
- **How it showed:** A worker that stood still for 2 s was drained with exit 0, and took the only copy of 20 s of durable samples.
- **Cause:** No answer within a second was taken to mean that it had no disk.
- **Fix:** The stations' logs say whether it may keep samples. If it doesn't answer, it is taken to have them all.
- **Test:** `tests/bugs/live/drain_of_a_slow_worker_skips_its_samples.py`.
