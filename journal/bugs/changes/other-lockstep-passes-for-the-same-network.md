# Another `lockstep` passes for the same network

- **Found by:** A model, while comparing the documents with the code.
- **How it showed:** `submit` of a network that differs only in `lockstep` exits 0, and the job keeps its first value.
- **Cause:** `submit` (crates/client/src/jobs.rs) takes the job's own value before it compares, as if that changed no output. It decides what `stop` saves.
- **Fix:** `submit` and a mend, which made the same mistake, exit 2 and give the job's value. A job of a release that had no stops keeps its own, so its observation's command still resumes it.
- **Cost:** The manual of 36bdd967 called two such files the same network. A file whose `lockstep` was edited after its job began must get the old value back. No mend can change it, since feeders keep the value that they began with.
- **Test:** `tests/bugs/changes/other_lockstep_passes_for_the_same_network.py`, and `another_lockstep_is_refused_unless_the_job_is_older_than_stops` in `crates/client/src/mending/tests.rs`.
