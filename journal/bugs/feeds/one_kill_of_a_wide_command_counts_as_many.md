# One kill of a wide command counts as many

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** Eight processes ran one `command` on a worker's eight threads. All their programs were killed at once, and the job recovered. In 19 of 20 runs the second such kill failed it. With one process it outlasts three.
- **Promise:** A command that is killed from outside is run again (docs/files.md), and a Python stage recovers "up to three times a minute" (docs/python-stages.md).
- **Cause:** `Fate::excuse` (crates/external/src/child.rs) counts deaths by the checksum of the command or code, which all of a stage's processes share. So one event uses up the allowance.
- **Suggested fix:** Count at most one death for each run of the job.
- **Test:** `tests/bugs/feeds/one_kill_of_a_wide_command_counts_as_many.py`.
- **Fix:** A kill counts only if its program was started after the last one that counted. So a program that is killed at every run still fails its job.
- **Cost:** None.
