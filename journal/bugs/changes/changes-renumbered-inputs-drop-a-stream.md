# A mend that renumbered a `gather`'s inputs dropped a stream

Found by an independent tester (a model).

- **How it showed:** 19,000 of 20,000 acknowledged tokens were never read, with exit 0.
- **Cause:** Its state says which ports have ended. My fix for ports that go had left out ports that get another number.
- **Fix:** Those need `--afresh` too, and so does a new writer in place of one that had ended.
- **Test:** `tests/bugs/changes/mend_that_renumbers_inputs_drops_a_stream.py`.
