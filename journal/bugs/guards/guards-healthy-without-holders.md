# `status` said `healthy` when it could not reach the holders

- **Found by:** An independent tester (a model).
- **How it showed:** An antenna was dead, `durable` was null, and the verdict was `healthy`.
- **Cause:** Only a journal that could not be read at all was a doubt.
- **Fix:** So is any source whose progress is unknown.
- **Test:** `tests/bugs/live/job_is_healthy_when_its_holders_are_out_of_reach.py`.
