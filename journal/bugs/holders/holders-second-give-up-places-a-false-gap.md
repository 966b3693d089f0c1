# A second `give-up` during the first placed a gap in real samples

- **Found by:** An independent tester (a model).
- **How it showed:** 8 s of good saved samples were reported as a gap.
- **Cause:** The second found fewer lost blocks after its wait, took that for a disk that had come back, and placed all that was withheld.
- **Fix:** Blocks have come back only if the history has not given them up meanwhile.
- **Test:** `holders/second_give_up_places_a_gap_in_real_samples`.
