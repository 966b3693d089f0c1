# A stop made a gap of a wide block

**Found by** an independent tester (a model).

**How it showed.** With 1,024 channels, the last block of a stopped night was a gap in every antenna, and 1,022 sinks differed from those of `--seconds`.

**Cause.** A stop counts the sources' blocks, and the aligner filled the rest of a wide one with zeros.

**Fix.** The aligner leaves that block out, so the night ends with its last whole one. Rounding the stop up would have meant filling quiet live sources with more zeros.

**Test.** `input_that_ends_within_a_wide_block_makes_no_gap_of_it`, `tests/bugs/science/stop_cuts_a_wide_block.py`.

**Cost.** `aligner` has version 2. The samples of the unfinished block, up to 1.6 s, are still not observed.
