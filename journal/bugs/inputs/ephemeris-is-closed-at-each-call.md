# A stage's ephemeris was closed and opened again at each call

- **Found by:** A model, in a review of [the fix before](package-setting-in-open-reaches-another-stage.md). It was shown with a stand-in for the file, not on a worker.
- **Cause:** astropy's states were swapped with `get` and `set`, which close the ephemeris's file whenever they see another name. Three more states were not swapped at all.
- **Fix:** Only their values are swapped, as astropy's own `with` does. `erfa_astrom`, `earth_orientation_table` and `galactocentric_frame_defaults` are among them.
- **Tests:** `test_an_ephemeris_is_opened_once_beside_a_stage_that_has_none` and `test_a_state_of_astropys_that_open_sets_is_that_stages_alone`.
- **Cost** (by reading, not timed): Three more values are swapped at each call of a stage.
