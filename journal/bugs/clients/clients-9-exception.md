# A failed job hung a `multiprocessing.Pool`

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** `pool.map` never returned.
- **Cause:** `JobStopped` could not be unpickled.
- **Fix:** It has a `__reduce__`. The other exceptions take only a message.
- **Test:** `tests/bugs/clients/stopped_job_hangs_pool.py`.
