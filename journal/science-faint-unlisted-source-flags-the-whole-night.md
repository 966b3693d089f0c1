# With few antennas, an unlisted source of a fifth of the calibrator's flux takes all weight from good data

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** With eight antennas, gains that were good to 4.5% stated 12.8%, so every weight was 0. df82f81 kept them, with errors that were stated too small.
- **Cause:** `excess.rs` counts the worst case for what the model lacks. With eight fainter sources that is about right, so a fix must tell the two apart.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/science/faint_unlisted_source_flags_the_whole_night.py`, which is expected to fail.
