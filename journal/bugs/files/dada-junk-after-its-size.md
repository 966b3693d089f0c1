# Junk after a DADA file's size played as samples

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** 300,000 samples were played from beyond `FILE_SIZE`, with no word.
- **Cause:** All bytes up to the next header or the end were taken.
- **Fix:** Such a file is refused, with both remedies. Stopping at the size would be a guess twice over: some recorders understate it, and some count the header in it.
- **Test:** `reports/junk_after_a_dada_file_is_played_as_samples`, and `bytes_beyond_the_stated_size_are_refused`.
- **Cost:** A file that understates its size played rightly, and now needs its header corrected.
- **A check that changed:** One header of `a_header_reads_the_same_however_it_was_typed` stated 2 bytes for 4, and so required the bug. It states 4.
