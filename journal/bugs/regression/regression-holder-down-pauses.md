# With one of three holders down, a night was `paused` and blamed a missing copy

- **Found by:** The project's own test, after the fixes to the holders.
- **How it showed:** `test_holders_that_are_down_are_blamed_and_not_their_antenna` found the verdict `stopped` in place of
  `stalled`.
- **Cause:** Holders now fence an epoch before they look for a third, so a reader of the next block got refusals from two and no
  answer from one, and took that for a copy out of reach.
- **Fix:** A block that is not known to be released, and that two holders have fenced, is simply not there yet.
- **Test:** That test, in `tests/browser/test_verdict.py`.
