# `stop --end-short` on a cancelled job was forgotten

Found by a tester (a model).

- **How it showed:** `stop` exited 0. Once resumed, the job waited for its short source for good. `--fill-gaps` did the same.
- **Cause:** In lockstep the client ends the streams at positions that a leader chooses. With no run there were none, so it left the streams open.
- **Fix:** With either flag, the client then takes the furthest stream's length for the position, and ends them all. The leader cannot do that later, since it writes no journal.
- **Test:** `tests/bugs/leads/stop_end_short_on_a_cancelled_job_is_forgotten.py`, also with `--fill-gaps`.
- **Cost:** Streams are then filled up to the furthest live source, and not to a generator that is further still.
