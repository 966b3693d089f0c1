# A script's cosmology misses a package that has astropy as an extra

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A script set WMAP5. Its stage called a package that lists astropy only under an extra, and got Planck18.
- **Promise:** Astropy's cosmology travels from a script to its stages (docs/python-stages.md).
- **Cause:** `environment.requires` (python/src/kahn/stages/environment.py) leaves out every requirement of an extra.
- **Suggested fix:** Count the extras when deciding whether the settings travel.
- **Test:** `tests/bugs/backups/scripts_cosmology_misses_a_package_with_astropy_as_an_extra.py`.
- **Fix:** A package's extras count as requirements here.
- **Cost:** A script that sets astropy's states, and whose stage uses such a package, describes another job than it did.
