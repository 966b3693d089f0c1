# A command's `PATH` did not choose its program

- **Found by:** An independent tester (a model).
- **How it showed:** With `environment.PATH` set to a folder with its own `cat`, the system's ran.
- **Cause:** The program was sought on the submitter's `PATH` alone.
- **Fix:** The given one is searched first. The submitter's comes next, so networks that set it only for a script's children still work.
- **Test:** `a_commands_own_path_chooses_its_program`.
