# A mend to smaller tokens failed a stage that held one

Found by an independent tester (a model).

- **How it showed:** `merge` wrote 64 bytes where it had declared 8.
- **Cause:** Only channels were looked at.
- **Fix:** A process that holds tokens, and whose input shrinks, needs `--afresh` unless it is in its first state.
- **Test:** `tests/bugs/changes/mend_to_smaller_tokens_fails_a_stage_that_holds_one.py`.
