# A mend spliced in a recording that was moved and corrected

- **Found by:** A new tester (a model), who was given the fix to break.
- **How it showed:** One of two corrections was saved, with exit 0.
- **Cause:** With the old path gone, the pins were listed from the new parameters, which had no sums yet, so those were made afresh.
- **Fix:** The sums are always carried over, and the mend is refused if they don't fit.
- **Test:** `tests/bugs/clients/mend_splices_a_moved_and_corrected_recording.py`.
