# A script's cosmology undid the one that `open` set

- **Found by:** An independent tester (a model).
- **How it showed:** Firings had the script's H0, with exit 0.
- **Cause:** The script's value was set anew around each call of the stage.
- **Fix:** What a call leaves is the value for the instance's next call.
- **Test:** `tests/bugs/clients/scripts_cosmology_overrides_the_one_set_in_open.py`.
