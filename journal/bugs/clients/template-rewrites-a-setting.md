# A template rewrote a Python class's own setting

- **Found by:** A tester (a model).
- **How it showed:** `kahn.Setting("{0:3}")` in a stage added as `format_{n}` became `"000"`, which the job saved in place of every number.
- **Cause:** Templates filled every parameter, also those in which a script packs its stage.
- **Fix:** Those two are left alone. A setting that mentions a range is refused, since it may be meant either way, and was filled in before.
- **Tests:** `test_a_template_leaves_a_stages_own_settings_alone`, and `tests/bugs/reports/template_rewrites_a_python_stages_setting.py`.
