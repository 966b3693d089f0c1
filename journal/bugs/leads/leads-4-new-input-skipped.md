# `feed` skipped different bytes as repeats

Found by an independent tester (a model).

- **How it showed:** A shorter, wholly different file was dropped with exit 0, under `--keep-open` or `-- COMMAND`. So was any difference outside eight sampled pieces of what had been freed (K8).
- **Cause:** The guard against an input that cannot be compared ran only when the stream was to be ended. Checksums of freed bytes were thinned out.
- **Fix:** The guard runs at the end of every input. Neighbouring checksums are now combined, so up to 16 cover every freed byte.
- **Test:** `other_bytes_are_refused_even_after_the_first_were_trimmed`, `one_other_byte_anywhere_in_what_was_trimmed_is_refused`.
- **Cost:** A true repeat from offset 0 that is shorter than the first freed piece is refused with `--keep-open` too.

## Input that covers a freed stretch only in part

Found by the same tester: 8,000 other bytes at `--offset 4000` lost their first half, with exit 0.

- **Cause:** A checksum says nothing of a part of its stretch, and the guard was only for offset 0. A commit that began within its object, as after any resume, left its first bytes with no checksum at all.
- **Fix:** A feeder's commit carries checksums of its own bytes, which shrink towards its end down to single bytes. Up to 96 are kept. What an input skips must end in bytes that were compared, at any offset.
- **Test:** `other_bytes_are_refused_wherever_they_begin_and_end_in_what_was_trimmed`, and `tests/bugs/leads/feed_skips_new_bytes_in_part_of_a_freed_stretch.py`.
- **Cost:** About 600 bytes in each record, and one more CRC of the input. A true repeat that ends within a freed stretch, short of the stream's end, exits 2; it has nothing new to deliver.
- **Still open, and why:** An input that begins within a freed stretch, and matches all that follows, is taken for a repeat. A change in those first bytes alone goes unnoticed (`leads/feed_misses_a_change_where_it_resumes.py`).
  Whatever could check every suffix of a stream could also spell the stream out, byte by byte from its end, so it would be as large. Refusing instead would break the resume from any offset that the contract promises, and strand the new samples behind.

**A second reader (a model) agrees.** A check of the suffix from each offset gives that offset's byte in 256 tries, so it cannot be smaller than the freed input. The stream itself is never changed by this: the bytes that are skipped are ones that the job has already used.
