# A cancelled job could not be mended until it was resumed

Found by an independent tester (a model); K77.

- **How it showed:** `submit --mend` exited 2, unless the job's checkpoint happened to do.
- **Cause:** A cancelled job has an ordinary checkpoint, behind its saved output. So has a failed one whose last run was too short.
- **Fix:** The mend resumes the job and asks it to stand still, in one change, and that run only repeats (`shard/src/repeating.rs`). A process fires only while it has
  something left to replay, or while one that does waits for its tokens or for room. If the mend is refused or given up, the job is stopped again as it was.
- **Tests:** `tests/bugs/leads/cancelled_job_cannot_be_mended.py`, and the simulator's `a_cancelled_job_repeats_what_it_had_saved_and_is_mended`.
- **Cost:** The workers must still have the old build. Each stage may overshoot by a 64th of its replay, since asking for one token at a time would be too slow. Log format 6 and protocol 9.
- **What failed:** The first fix let the run go until a survey found its replay over, and a paced source catches up at full speed. Another tester (a model) saw the old code save all 1,000 tokens
  where it had saved 102: `tests/bugs/changes/mend_runs_a_cancelled_job_to_its_end_on_old_code.py`. Holding only the sinks lets the others run to their ends. Giving every process the same steps, as `set` does
  for those that it changes, lets a slow branch run as many firings as a fast one needs.
