# DADA parts with rising file numbers were left out

- **Found by:** Two testers (models), at 36bdd967.
- **How it showed:** Only the first of three parts played, with exit 0.
- **Cause:** All of a name after the offset had to be the same.
- **Fix:** Six digits after the offset may differ. If two files have one offset, the number tells streams apart, and must match as before.
- **Test:** `files/dada_parts_that_are_also_numbered_are_left_out`, `reports/numbered_dada_parts_are_left_out`, and `a_file_number_may_rise_unless_it_tells_streams_apart`.
- **Cost** (by reading, not timed): Nothing in speed or formats. Unrelated files whose names differ only in offset and number are now taken for parts.
