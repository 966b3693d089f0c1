# A job that only crawled gave no cause

- **Found by:** A model, while it [reviewed the checks](../testing/weakened-checks.md).
- **How it showed:** On a crowded machine an unpaced job saved nothing for 12 s, and was `healthy`.
- **Cause:** A sink is stalled only if what it waits on is still. A job that follows no clock has no lag to give it away.
- **Fix:** The leader reports for how long no sink has had a token. After 5 s such a job is `unchecked`, and the reason says so. Nothing can tell a crawl from rare output, so it names both.
  I first counted saved bytes, and a tester showed that this blamed every job that only writes files.
- **Test:** `tests/bugs/core/crawling_job_gives_no_cause.py` and `tests/bugs/backups/job_that_writes_a_file_is_said_to_save_nothing.py`.
- **Cost:** An unpaced job whose output is rare is `unchecked` between its tokens. A new run or leader counts from nothing.
