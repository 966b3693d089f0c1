# The last gaps of a job with no length had no event

Found by an independent tester (a model).

- **How it showed:** A job that a `slice` ended saved up to 5 s of gaps that no event placed.
- **Cause:** Once the job needed no samples, a stream with no length counted as wholly logged.
- **Fix:** Gaps are logged until the streams have a length, and a finished job's get the length that is released by then.
- **Test:** `tests/bugs/live/last_gaps_of_an_open_ended_job_get_no_event.py`.
- **What failed:** Taking the length from the sources' positions, which the log forgets when a job finishes.
- **Cost:** Such a job's events can place gaps of a few seconds that it never read.
