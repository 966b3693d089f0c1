# A process that a mend added was told that it was restored

Found by an independent tester (a model).

- **How it showed:** Read in the code: a new sink could skip the setting up of its output.
- **Cause:** Any snapshot counted as a restore, and a new process gets one to place it in its streams.
- **Fix:** Such a snapshot is stored as one that has never run.
- **Test:** `a_stage_that_a_mend_adds_starts_fresh` in `crates/kahn/tests/own_kinds/mending.rs`.
- **Cost:** A new variant of a stored piece, which older builds cannot read.
