# The stop of a removed job ends the next job of its name

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** The only worker froze just as a live job was asked to stop. The job was cancelled and removed, and another was submitted and fed under its name. When the worker woke, the second job was stopped, although nobody had asked for that. Its stream was ended for good, and `feed` exited 1.
- **Promise:** A fault at worst pauses a job, and every sink saves what the network gives (docs/promises.md). "A stop cannot be taken back" (docs/commands.md), so the rest of that night's input is lost.
- **Cause:** The leader logs how far the sources were fed as `JobChange::AskToStop` (crates/core/src/leader/job/fed.rs), by the job's name. If that append loses its index, it is tried again. `Commits::withdraw` (crates/core/src/leader/log.rs) drops only `Begin`, `Died` and `InRun` when the job is no longer the same.
  By reading, `EndPause`, `ReportGaps` and `JournalTrouble` pass likewise, and after a mend the same record has the old network's ids. It takes a leader that nobody has replaced meanwhile.
- **Suggested fix:** Withdraw every change of that name but `CloseChapter` and `Archive`, which name their folder.
- **Test:** `tests/bugs/records/stop_of_a_removed_job_ends_the_next_of_its_name.py`.
- **Fix:** As suggested.
- **Cost** (by reading, not timed): Nothing in speed, availability, formats or protocol.
