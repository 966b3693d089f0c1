# A user's sink behind a small queue is very slow

- **Found by:** CI, after users' sinks were made to read only what the log has.
- **How it showed:** With a queue of 200 bytes, two jobs had copied under a quarter of 300,000 lines when their two minutes were over.
- **Cause:** Such a sink waits for a commit for each queueful.
- **Fix:** None has been tried yet. The wait keeps a replaced worker from writing wrong rows, so it stays; the queue before such a sink could grow instead.
- **Test:** `tests/bugs/operator/upgrade_swaps_own_file_kinds_for_built_in_ones.py`, unchanged, and now expected to fail. Until it passes, it no longer guards [its own bug](operator-upgrade-swaps-own-kinds.md).
