# Steadily drifting antennas are flagged

- **Found by:** CI, after gains' stated errors were made to count drift.
- **How it showed:** With phases that drift by up to 2° in an integration of 65 s, only 57% of the last data is unflagged. The control of an older script wants over 90%.
- **Cause:** By reckoning only: a gain is applied two integrations late, when the outer antennas have turned by about 6°, which is over the limit of 10%. The flags would then be
  true, and the cure is to extrapolate the drift.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/science/stale_gains_pass_as_calibrated.py`, unchanged, and now expected to fail. Until it passes, it no longer guards [its own bug](science-2-stale-gains.md).
