# A mend to an earlier `start` put zeros in a recording

- **Found by:** An independent tester (a model).
- **How it showed:** The block after the seam began with zeros, and a `gap` event blamed a whole file.
- **Cause:** The VDIF cursor only goes forward, and was past the frames now wanted. For real samples, the filter's margins were also from the old place.
- **Fix:** The cursor starts again when the place goes back, and margins are read again when it jumps. Faults before that place may be counted twice.
- **Test:** `a_state_goes_on_under_another_start_as_if_it_had_begun_there`.
