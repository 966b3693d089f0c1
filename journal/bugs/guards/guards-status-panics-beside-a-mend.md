# `status` panicked beside a mend

- **Found by:** An independent tester (a model).
- **How it showed:** A mend that added a stage landed between its two readings.
- **Cause:** It looked the new run's stages up in the old network.
- **Fix:** Readings of two networks make no trend, and counters with an unknown stage name no limit.
- **Test:** `tests/bugs/changes/status_panics_beside_a_mend.py`.
