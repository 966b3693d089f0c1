# A package that a stage imports late undoes the script's cosmology

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A package set WMAP9 as it was imported, and the script then set WMAP5. A stage that imported the package in `fire` used WMAP9.
- **Promise:** Astropy's cosmology travels from a script to its stages (docs/python-stages.md).
- **Cause:** In `settings.caller` (python/src/kahn/stages/settings.py), the import overwrites the stage's value, which is then kept as its own.
- **Suggested fix:** After an import, put back the values that came from the script.
- **Test:** `tests/bugs/backups/package_that_a_stage_imports_late_undoes_the_scripts_cosmology.py`.
- **Fix:** An import no longer replaces a value that the stage has of its own.
- **Cost:** None.
