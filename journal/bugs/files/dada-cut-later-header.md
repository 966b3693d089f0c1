# An empty last DADA part refused the whole recording

- **Found by:** Two testers (models), at 36bdd967.
- **How it showed:** Two whole parts were refused, as "text with no HDR_SIZE".
- **Cause:** Any error of a later header was passed on.
- **Fix:** A later header that the file's end cuts is a truncation.
- **Test:** `files/empty_last_dada_part_refuses_the_whole_recording`, `reports/empty_last_dada_file_refuses_the_recording`, and `a_later_header_that_is_cut_costs_only_its_own_part`.
- **Cost** (by reading, not timed): One more read of a header that the file's end cuts.
