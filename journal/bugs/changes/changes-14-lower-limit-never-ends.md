# A mend to a limit that had been passed made the job endless

Found by an independent tester (a model).

- **How it showed:** `count`, `random` and `slice` ran past both limits.
- **Cause:** They compared with `==`.
- **Fix:** `>=`.
- **Test:** `tests/bugs/changes/mend_to_fewer_tokens_never_ends.py`.
