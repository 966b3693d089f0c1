# Planck18 loads astropy for a stage that has no use for it

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A script set Planck18, and its stage used only NumPy and scikit-image. The stage's Python imported astropy and SciPy, took about 60 MiB more, and failed on a worker of 256 MiB for passing its 128 MiB. The job does not list astropy as a need. 36bdd967 runs it rightly.
- **Promise:** `memory` covers Python, its imports and one firing's arrays (docs/python-stages.md).
- **Cause:** `chosen_defaults` sends Planck18 if any package of the stage's names astropy, even as an extra, as imageio does. `settings.caller` then imports `astropy.cosmology`.
- **Fix:** Nothing is imported for `defaults`. They apply once their module has been loaded.
- **Tests:** `tests/bugs/states/planck18_loads_astropy_for_a_stage_that_has_no_use_for_it.py`, and `test_the_usual_cosmology_waits_for_its_module`.
