# Print options missed text that was made as bytes

**Found by** a tester (a model) who was asked to break the sending of print options only to stages that make text, which had caused it. No release has it.

**How it showed.** `b"%a" % array` and `astype("U32")` had the default options on workers.

**Cause.** Only names and texts were searched for signs, and no types of text were among those.

**Fix.** Bytes are searched too, and such types are signs.

**Test.** `clients/print_options_miss_text_that_is_made_as_bytes`.
