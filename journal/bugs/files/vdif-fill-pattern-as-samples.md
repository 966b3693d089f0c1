# A recorder's fill pattern played as samples

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** 768 bytes of 0x11223344 were saved as samples. Zeros from a lost block played as -128.
- **Cause:** A frame counted as cut only if another header lay within it.
- **Fix:** A frame that ends in the pattern, or in any word that goes on over the next header's place, is junk.
- **Test:** `files/fill_pattern_after_a_cut_frame_plays_as_samples`, and `a_frame_that_filler_runs_into_is_a_gap`.
- **Cost:** A survey reads each frame's last bytes too. It was not timed.
- **What is left:** Zeros that lie wholly within one frame's samples are codes like any other. VDIF has no checksum.
