# `feed` skipped different bytes as repeats

Found by an independent tester (a model).

- **How it showed:** A shorter, wholly different file was dropped with exit 0, under `--keep-open` or `-- COMMAND`. So was any difference outside eight sampled pieces of what had been freed (K8).
- **Cause:** The guard against an input that cannot be compared ran only when the stream was to be ended. Checksums of freed bytes were thinned out.
- **Fix:** The guard runs at the end of every input. Neighbouring checksums are now combined, so up to 16 cover every freed byte.
- **Test:** `other_bytes_are_refused_even_after_the_first_were_trimmed`, `one_other_byte_anywhere_in_what_was_trimmed_is_refused`.
- **Cost:** A true repeat from offset 0 that is shorter than the first freed piece is refused with `--keep-open` too.
- **Still open:** A freed stretch that the input covers only in part cannot be compared. Refusing such input would break the resume from any acknowledged offset.
