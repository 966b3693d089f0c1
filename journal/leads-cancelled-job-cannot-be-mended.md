# A cancelled job cannot be mended until it is resumed

Found by an independent tester (a model); K77. It is open.

- **How it shows:** `submit --mend` exits 2, unless the job's checkpoint happens to do.
- **Cause:** A cancelled job has an ordinary checkpoint, behind its saved output. So has a failed one whose last run was too short.
- **What failed:** The mend resumed the job and asked it to stand still, in one change. But a run is frozen only once a survey has found its replay over, and a paced source catches up at full speed.
  Another tester (a model) saw the old code save all 1,000 tokens where it had saved 102, after which the mend was refused. That is worse than a refusal, so it was taken out.
- **What it needs:** Every process must be held from the start, and moved on only as far as the replay needs, as `set` does for those that it changes. Holding only the sinks lets the others run to their ends.
- **Tests:** `tests/bugs/leads/cancelled_job_cannot_be_mended.py` is expected to fail. `tests/bugs/changes/mend_runs_a_cancelled_job_to_its_end_on_old_code.py` shows the failed attempt.
