# A late `stop` ends the input of the next job of its name

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** `kahn stop` was paused just after it had logged its request. The leader finished the job, which was removed, and another was submitted and fed under its name. The command then woke, ended the second job's stream, and exited 0. That job was `finished` with no `stop` in its status, and its feeder exited 2.
- **Promise:** A fault at worst pauses a job, and every sink saves what the network gives (docs/promises.md). An ended stream "cannot be reopened" (docs/live.md), so the rest of that night's input is lost. `change_job` says that it changes "never a later one that takes the name over".
- **Cause:** `change_job` does nothing for a replaced job, but it has read the log, and says nothing. `end_streams` (crates/client/src/stopping.rs) then looks the job up by name again, and ends its streams without asking whether it is stopping. By reading, a slow store holds the command in the same place, while it copies the log.
- **Suggested fix:** Have `change_job` and `has_leader` fail if the job has been replaced, as `poll` does. End streams only of a job that has `stopping`.
- **Test:** `tests/bugs/records/late_stop_ends_the_next_jobs_input.py`.
- **Fix:** Every command that names a job keeps to the one that it found first (`Client::keep_to_its_job`). Looking it up fails once another has its name.
- **Cost** (by reading, not timed): Nothing in speed or formats. A command whose job has been replaced now fails.
