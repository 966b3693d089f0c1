# A script's cosmology misses a stage that calls a package

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A script set WMAP5 at its top. Its stage called an installed package that requires astropy. The job saved 6,791 Mpc, by Planck18, where the script got 6,681. Once the stage also named astropy, it was right.
- **Promise:** "These settings do travel: ... astropy's constants, cosmology and ephemeris" (docs/python-stages.md).
- **Cause:** `settings.changed` and `settings.variables` (python/src/kahn/stages/settings.py) send those only if `astropy` is among the modules that the stage itself names.
- **Suggested fix:** Also send them if astropy is among those modules' requirements, which `environment._with_requirements` has.
- **Test:** `tests/bugs/feeds/scripts_cosmology_misses_a_stage_that_calls_a_package.py`.
- **Fix:** As suggested, for the constants too.
- **Cost:** Such a script now describes another job than it did, so its unfinished job needs a mend. A package that uses astropy without requiring it is still missed.
