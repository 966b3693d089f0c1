# A script's Planck18 gives way to a package's cosmology

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A package set WMAP9 as it was imported, and the script then set Planck18. Its stage used WMAP9.
- **Promise:** Astropy's cosmology travels from a script to its stages (docs/python-stages.md).
- **Cause:** `settings._of_astropy` (python/src/kahn/stages/settings.py) sends nothing that equals astropy's default, so the worker keeps what the import has set.
- **Suggested fix:** Send the default too if it has been set. Astropy holds it as a name until then.
- **Test:** `tests/bugs/backups/scripts_planck18_gives_way_to_a_packages_cosmology.py`.
- **Open:** Always sending the default would mend it, but would make every unfinished job with astropy's cosmology another network. Nothing was built.
