# A waiting token keeps all of another stream

- **Found by:** A model, on the release build. It came with dfb9d7f1.
- **How it showed:** With one token waiting at the unchosen input of a `select`, nothing of the chosen stream was ever freed, though all was saved. A Python join with its next table waiting did the same.
- **The promise:** Old journal is collected, and space stays flat, apart from output.
- **Cause:** A `Pairing` has one wave for all of its sources, so any channel that is short holds back each of them.
- **Fix:** Each source has a wave of its own, over the channels downstream of it.
- **Cost:** At each checkpoint the leader walks a channel once for each such source upstream of it. That was not measured.
- **Test:** `tests/bugs/ends/waiting_token_keeps_all_of_another_stream.py`, and the drill `a_token_that_waits_at_a_join_keeps_none_of_another_stream`.
