# A new map dropped short frames that were half joined

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** A change of `--lateness` made a gap of 4,000 bytes in an antenna with frames of 80 bytes, every other of which came late.
- **Cause:** A listener made a new table of unfinished bundles for each map.
- **Fix:** It keeps the table unless the rate changes.
- **Test:** `tests/bugs/live/new_map_drops_half_joined_frames.py`.
