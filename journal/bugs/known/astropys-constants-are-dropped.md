# A script's choice of astropy's constants did not reach workers

- **Found by:** It was a known limit (K33), which a tester (a model) showed on the real programs.
- **How it showed:** A stage gave a solar mass of 1.9891e30 in its script, and the job saved 1.98841e30.
- **Cause:** Workers don't run the top of a script, and these two settings were not among those that travel.
- **Fix:** They can be set only before astropy's units are imported, so they travel as a variable, for which a worker starts a Python of its own.
- **Tests:** `test_a_scripts_choice_of_astropys_constants_travels`, and `tests/bugs/known/package_setting_in_a_script_is_dropped_on_workers.py`.
- **What is left:** The settings of other packages. Nothing tells which of a package's globals are settings, and a submission has no tokens with which to compare a firing.
