# A command's program that was replaced in a run was used

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Five tokens came from the old program, and five from the new.
- **Cause:** It was checked only when the process was opened.
- **Fix:** It is looked at before and after each run, and summed again if it has been touched.
- **Test:** `tests/bugs/clients/program_replaced_in_a_run_is_spliced.py`.
