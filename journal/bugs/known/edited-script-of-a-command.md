# An edited script changed a running job's `command`

- **Found by:** A tester (a model), from a list of promises that had no test.
- **How it showed:** With `command = ["sh", SCRIPT]`, the job saved the output of two scripts, with exit 0.
- **Cause:** Only the program's file was pinned.
- **Fix:** So is each file that an argument names by its full path, when the job is submitted. It is checked before and after each run, as the program is. A job of an earlier release resumes with none pinned.
- **Tests:** `a_command_is_held_to_the_files_that_its_arguments_name`, and `tests/bugs/known/edited_script_of_a_command_changes_a_running_job.py`.
- **Cost:** A command that names a file which differs between machines, or which it changes, now fails. A path inside `sh -c '...'` is still not seen.
