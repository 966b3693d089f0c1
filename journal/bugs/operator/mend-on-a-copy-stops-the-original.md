# A mend on a copy stopped the original for good

- **Found by:** A tester (a model).
- **How it showed:** The original stayed paused, with "a mend has ended this run".
- **Cause:** The mend put its fence beside the original's file. A copy has the same job, and higher run numbers.
- **Fix:** A mend in a copy that has not taken over puts no fence. No run of that copy writes the file, so it needs none.
- **Test:** `a_mend_in_a_copy_of_the_store_does_not_keep_the_original_out`; `operator/mend_on_a_copy_stops_the_original_for_good`.
- **Cost:** None.
