# A script's print options stopped a job that printed nothing

- **Found by:** An independent tester (a model).
- **How it showed:** A formatter from the user's own module failed the job on workers. Asking for fewer digits between two runs made "a different network".
- **Cause:** The options [always travelled](../clients/clients-nan-is-copied.md), as part of the job, and in a plain pickle that only named the user's modules.
- **Fix:** Settings are packed as a stage is. Print options travel only if the stage's code has a sign of making text: a format, or a name such as `str` or `encode`.
- **Test:** `tests/bugs/clients/print_options_of_a_script_stop_its_job.py`, `test_print_options_reach_each_way_of_making_text` and `test_print_options_are_no_part_of_a_stage_that_makes_no_text`.
- **What is left:** The signs err towards sending. A stage whose only text is an error message, or a dataclass's `repr`, is still another job under other options, and needs a mend.
  Text that only an installed package makes has the default options, unless `open` sets them.

Expected to fail, for what is left: `test_print_options_reach_text_that_a_package_makes`.
