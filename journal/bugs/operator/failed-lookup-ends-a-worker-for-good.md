# A failed look-up of `--listen` ended a worker for good

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** `kahn worker --listen NAME:7400` exited 2 while the name could not be looked up, and the unit never restarts after 2. `--http` did the same.
- **Cause:** Names are looked up while the arguments are parsed, and the parser exits 2 for every error.
- **Fix:** A failed look-up is told from a malformed address, and exits 1. "No such name" counts too, since DNS may learn of a machine only after it has started.
- **Test:** `tests/bugs/operator/failed_lookup_ends_a_worker_for_good.py`.
- **Cost and limits:** A misspelt name is tried again every second. Names in an array file, and that of `--send`, still exit 2; no unit has those.
