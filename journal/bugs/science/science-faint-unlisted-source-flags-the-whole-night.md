# With few antennas, an unlisted source of a fifth of the calibrator's flux takes all weight from good data

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** With eight antennas, gains that were good to 4.5% stated 12.8%, so every weight was 0. df82f81 kept them, with errors that were stated too small.
- **Cause:** `excess.rs` counts the worst case for what the model lacks. With eight fainter sources that is about right, so a fix must tell the two apart.
- **Fix:** The excess is multiplied by the height of the side lobe that the source lies in, and no longer by at least two. The height comes from the spread of the antennas' excesses, less what noise gives,
  which grows with the excess itself. The script's gains now state 9%.
- **Limits:** Many faint sources show the same small spread as one that lies between lobes, so errors are still overstated in that case. About 6% of small arrays' data is flagged though it is right to 7%, where it was 11%.
- **Test:** `tests/bugs/science/faint_unlisted_source_flags_the_whole_night.py`, and `unlisted_sources_are_in_the_stated_errors`.
