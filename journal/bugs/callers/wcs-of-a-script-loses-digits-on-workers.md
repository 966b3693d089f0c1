# A script's `WCS` loses digits on workers

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** With no fault, a stage that used a global `WCS` gave 85.333333333333, where the script gives 85.33333333333333.
- **Promise:** A stage travels with the attributes and globals that it uses (docs/python-stages.md).
- **Cause:** Astropy pickles a `WCS` as a header of 14 digits. That is known of states, and `shipping._Packer` has it too.
- **Fix:** Both use [the same repair](../feeds/restore_parts_a_masked_slice_and_rounds_a_wcs.md#the-wcs), whose cost is given there.
- **Tests:** `tests/bugs/callers/wcs_of_a_script_loses_digits_on_workers.py`, and `test_a_stage_gets_its_scripts_wcs_and_is_the_stage_that_it_was`.
