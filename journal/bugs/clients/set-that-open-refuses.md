# A `set` whose value `open` refused failed a job for good

- **Found by:** A tester (a model).
- **How it showed:** A setting named a file, and was mistyped. The job failed, and every mend was refused, since its checkpoint was behind its output.
- **Cause:** The run that should stand just before the failure made the change before it looked at its doom, and so failed again.
- **Fix:** A doomed process first tries the change on another instance, and stands if that fails. A user's sink, which cannot be tried, stands once it has nothing left to repeat.
- **Tests:** `tests/bugs/connectors/set_that_open_refuses_fails_a_job_for_good.py`. A shorter test with four fed tokens was dropped: its output was not reliably ahead of its checkpoint, which the bug needs.
- **What is left:** A second `set` does not get past it, since the first has its position. It takes a mend whose `open` accepts the value, or making the file.
