# A setting that was once set could never be mended away

- **Found by:** A tester (a model).
- **How it showed:** A tighter bound was refused for a value that had long been replaced, and so was a new name, even with `--afresh`.
- **Cause:** A mend checked every earlier `set` against the new code.
- **Fix:** It checks the values from the checkpoint's position on, which are all that [a process is now opened with](../clients/recovery-opens-a-replaced-setting.md). One that starts afresh and cannot take its last values loses its changes.
- **Tests:** `test_a_mend_is_free_of_the_values_that_a_stage_has_left_behind`, and `tests/bugs/known/python_setting_that_was_set_can_never_be_mended_away.py`.
- **What is left:** A setting that has been set can be renamed or removed only with `--afresh`.
