# A command fails for a path within a pattern

- **Found by:** A tester (a model), by reading "Pin a command's file that is joined to an option"; then shown with a script. No release had it.
- **How it showed:** A job that ran `grep "--regexp=opened /FULL/PATH"` failed once that file had grown, though `grep` never opens it.
- **Promise:** Only a file that an argument names is pinned (docs/files.md).
- **Cause:** `Command::named_files` tried any argument that begins with `-` from its first `/`.
- **Fix:** Take only a path that follows an option's letters.
- **Test:** `tests/bugs/seconds/command_fails_for_a_path_within_a_pattern.py`.
