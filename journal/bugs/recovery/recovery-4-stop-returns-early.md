# `stop` and `set` returned at once if the dates differed

Found by an independent tester (a model).

- **How it showed:** With the client 3 s behind, `stop` said that no worker was up and exited 0, and the export after it was short.
- **Cause:** A leader's beat with a strange date counted as no leader.
- **Fix:** `Client::has_leader` says no only after it has watched the log for a whole absence by its own clock. `stop`, `set` and `--mend` use it.
- **Test:** `tests/bugs/recovery/stop_returns_early_if_dates_differ.py`.
- **Cost:** When all workers are gone from a job that has not stopped, `stop` and `set` take 10 s to say so.
