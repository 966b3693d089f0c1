# Settings at the top of a stage's file were dropped

- **Found by:** An independent tester (a model).
- **How it showed:** Workers rounded decimals, and treated NumPy's errors, in the default way, with exit 0.
- **Cause:** Only the pickle travels, and the file's top is never run on a worker.
- **Fix:** The `decimal` context and the errors that NumPy raises travel with the stage. Each instance runs in a `contextvars.Context` of its own, so they reach no other stage.
- **Test:** `tests/bugs/clients/settings_at_the_top_of_a_stage_are_dropped.py`, and `test_a_stage_has_the_settings_that_it_was_packed_with_and_no_others`.
- **astropy:** Its default cosmology and its ephemeris travel too (`test_a_setting_of_another_package_is_sent`). They are global, so they are set around each call of the stage. A stage that leaves them alone is packed as before.
- **What is left:** Any other setting is still dropped (`test_a_setting_that_kahn_does_not_know_is_sent_or_refused`, expected to fail). Even astropy's cannot be sent wholesale: its `ScienceState`s keep no default to compare with, and one holds a downloaded table. Nothing tells a package's settings from its caches, and a script's top cannot be run again, since it submits the job.
