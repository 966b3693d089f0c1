# `kahn reference` overwrote the real file of a sink with no `start`

- **Found by:** An earlier tester (a model); K19.
- **How it showed:** The real output was replaced, and the reference's file was empty.
- **Cause:** Only `start` tells a sink that a run is a reference.
- **Fix:** A sink that has its own `open` and `sync`, and no `start`, is refused before it fires.
- **Test:** `a_sink_that_cannot_tell_a_reference_run_never_fires_in_one` in `crates/network/tests/network/reference.rs`.
- **What failed, and what is left:** Such a sink still keeps an earlier job's rows, since kahn cannot know where it writes.
  Refusing it in jobs would break sinks that key their rows and need no `start`.
- **Test of what is left:** `tests/bugs/operator/sink_without_start_keeps_an_earlier_jobs_rows.py`, which is expected to fail.
