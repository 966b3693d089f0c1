# A feeder was acknowledged for ever after its job had finished

Found by two independent testers (models).

- **How it showed:** A `slice` had taken enough; 8 MB more were acknowledged, with exit 0.
- **Cause:** `feed` looked for a finished job only at its start.
- **Fix:** The check of `journal/bugs/leads/leads-1-feed-after-a-stop.md` refuses new bytes for a finished job.
- **Test:** `tests/bugs/changes/feeder_outlives_its_finished_job.py`.
