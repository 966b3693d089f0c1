# After a mend, a `set` rewrote what a user's sink had written

Found by an independent tester (a model).

- **How it showed:** 239 rows changed, with no error.
- **Cause:** The mend left the sink with no checksum of its input, which ended the checking, and the waiting for its replay, for good.
- **Fix:** A new sum begins at the seam, and at any snapshot that has none while the log has none.
- **Test:** `tests/bugs/operator/set_after_a_mend_rewrites_own_sink.py`.
