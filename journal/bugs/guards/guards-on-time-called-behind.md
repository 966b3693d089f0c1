# A job that was on time was called `falling_behind`

- **Found by:** An independent tester (a model).
- **How it showed:** A paced stream was joined to an unpaced one, and the verdict blamed the unpaced one's full queue. df82f81 was right.
- **Cause:** The fix that counts queues towards lateness counted all of them.
- **Fix:** Only those after a paced or live source count.
- **Test:** `tests/bugs/core/job_on_time_is_called_behind.py`.
