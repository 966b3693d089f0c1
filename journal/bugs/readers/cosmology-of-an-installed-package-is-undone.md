# The cosmology of an installed package is undone

- **Found by:** A tester (a model), while reading how astropy's states are swapped.
- **How it showed:** A script imported, at its top, an installed package that chooses WMAP5. The job's only stage called it, and saved 6,791 Mpc where the script gets 6,681. There was no fault. With 354aa458 both get 6,681.
- **Promise:** astropy's "constants, cosmology and ephemeris" travel with a stage (docs/python-stages.md).
- **Cause:** The stage names only the package, so `changed` (python/src/kahn/stages/settings.py) sends no state of astropy's. The worker's import makes the choice while the stage is unpacked, outside any call, and `caller` then sets the default for each call.
- **Test:** `tests/bugs/readers/cosmology_of_an_installed_package_is_undone.py`.
- **Fix:** A stage has to itself only the states that its script sent or its own calls changed. A change in a call that also imported a package may be that package's, so it also stays for the stages that have no value of their own.
- **Cost** (by reading, not timed): Each call of a stage counts the imported modules, and looks through any new ones.
