# A script's Planck18 gives way to a package's cosmology

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A package set WMAP9 as it was imported, and the script then set Planck18. Its stage used WMAP9.
- **Promise:** Astropy's cosmology travels from a script to its stages (docs/python-stages.md).
- **Cause:** `settings._of_astropy` (python/src/kahn/stages/settings.py) sends nothing that equals astropy's default, so the worker keeps what the import has set.
- **Fix:** A default that has been set is sent too; until then astropy holds only its name. It goes in a pickle of its own, which `likeness` ignores, so unfinished jobs are still the same network.
- **Tests:** `tests/bugs/backups/scripts_planck18_gives_way_to_a_packages_cosmology.py`, and `test_a_scripts_choice_of_the_usual_cosmology_is_sent_and_makes_no_other_stage`.
- **Cost** (by reading): A job keeps what it was first submitted with, so adding that one line to a script is no mend. Such a stage's Python imports `astropy.cosmology`.
- **Open:** The ephemeris `builtin` is the same text whether or not it has been set (`test_a_scripts_choice_of_the_usual_ephemeris_beats_a_packages`, expected to fail). Always sending it would undo the choice of a package that only `open` imports.
