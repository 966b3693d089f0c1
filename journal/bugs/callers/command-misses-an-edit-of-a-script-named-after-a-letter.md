# A command misses an edit of a script that is named after a letter

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** The script of `sed -f/FULL/PATH` was edited while its job ran. The job finished with the output of two scripts.
- **Promise:** Any file that an argument names by its full path must have the same checksum at every run (docs/files.md).
- **Cause:** `Command::named_files` (crates/external/src/command.rs) takes only whole arguments, and what follows the first `=`. So it misses `-f/PATH` and `@/PATH`. By its code it also leaves out a file that the submitter cannot read.
- **Fix:** What follows an `@`, or a `-` and letters, is tried too. The first fix tried any option from its first `/`, and so failed a job whose pattern only mentioned a file (`seconds/command_fails_for_a_path_within_a_pattern`). Jobs that were submitted earlier keep the files that they pinned.
- **Cost:** A file that exists, that is named so and that the program itself writes now fails the job, as it does when it is an argument of its own.
- **Test:** `tests/bugs/callers/command_misses_an_edit_of_a_script_named_after_a_letter.py`.
