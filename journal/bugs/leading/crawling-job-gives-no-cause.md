# A job that only crawled gave no cause

- **Found by:** A model, while it [reviewed the checks](../testing/weakened-checks.md).
- **How it showed:** On a crowded machine an unpaced job saved nothing for 12 s, and was `healthy`.
- **Cause:** A sink is stalled only if what it waits on is still. A job that follows no clock has no lag to give it away.
- **Fix:** The leader reports for how long no sink has saved more. After 5 s such a job is `unchecked`, and the reason says so. Nothing can tell a crawl from rare output, so it names both.
- **Test:** `tests/bugs/core/crawling_job_gives_no_cause.py`.
- **Cost:** An unpaced job whose output is rare is `unchecked` between its saves. A new run or leader counts from nothing.
