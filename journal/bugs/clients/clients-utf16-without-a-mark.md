# `read_lines` took UTF-16 that had no byte order mark

- **Found by:** An independent tester (a model).
- **How it showed:** Lines came out full of zeros and cut within a character, with exit 0.
- **Cause:** Only the mark was looked for.
- **Fix:** The first 4 KiB are judged by their 16-bit units: mostly letters of an alphabet, or wide line ends in what is not UTF-8.
- **Test:** `wide_text_needs_no_byte_order_mark_to_be_refused` and `narrow_text_with_zeros_is_read_as_it_is`.
- **Notes:** Refusing every zero would refuse logs with holes, as a crash or `copytruncate` leaves. Not caught: UTF-16 after a narrow start, and East Asian text with no line end in its first 4 KiB.
  `wide_text_after_a_narrow_start_is_refused` and `wide_text_with_a_long_east_asian_first_line_is_refused` are expected to fail.
