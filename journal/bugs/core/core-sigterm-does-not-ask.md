# SIGTERM drains a worker without asking whether its jobs fit (no bug)

- **Found by:** A developer (a model). It was a known issue.
- **Why it stays:** Whoever sends SIGTERM kills the worker next, so a refusal would only lose the checkpoint. A job that does not fit on the others is `paused`, says why, and goes on when the worker is back.
- **Test:** `tests/bugs/core/sigterm_of_a_worker_that_a_job_needs.py`, which passed without any change.
