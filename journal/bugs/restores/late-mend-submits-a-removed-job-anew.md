# A late mend submits a removed job anew, which deletes its finished file

- **Found by:** A tester (a model), from a lead; then shown with a script.
- **How it showed:** `submit --mend` was paused just after the log had its mend. The job finished, and was removed. The command then went on, and exited 0 with "job `night` is waiting".
  The new job's `replace = true` emptied the finished file, whose live input had gone with the old job. 354aa458 does the same.
- **Promise:** `--mend` has "the job of this name go on", and "its saved bytes never change" (docs/changes.md).
- **Cause:** `Switches::record` (crates/kahn/src/commands/run.rs) calls `Client::submit` after the mend. That makes a job if the name has none, and pins the file that is there by then.
- **Fix:** After its mend the command only resumes that very job, and submits nothing.
- **Test:** `tests/bugs/restores/late_mend_submits_a_removed_job_anew.py`.
- **Cost** (by reading, not timed): Nothing in speed, availability, formats or protocol.
