# Short jobs keep a large one from recovering

- **Found by:** A tester (a model).
- **How it showed:** A correlator of 80,000 processes lost its workers while short jobs of 510 processes were submitted, three a second. It stayed paused beside idle spares for all 40 s of that, and ran 2 s after the last. Before b6a63ae6 it ran 2 s after the kill.
- **Promise:** A job saves again within 10 s of losing a worker.
- **Cause:** `Launch::advance` drops the plans of a job that has a choice of workers if any job of over 1,000 processes and channels was launched meanwhile. Nothing limits how often, and the quicker plan always wins. For the same reason, N such jobs that start together can be planned N²/2 times.
- **Suggested fix:** Once a job has lost its plans in that way, hold other large launches back until it is placed or refused.
- **Test:** `tests/bugs/plans/short_jobs_keep_a_large_one_from_recovering.py`.
- **Fix:** Large jobs take turns to be launched.
- **Cost:** The restart of a large job waits while another is planned.
