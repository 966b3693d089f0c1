# A command whose reply was lost was made twice

Found by an independent tester (a model).

- **How it showed:** Found twice (also as leads 7). A `set`, `cancel` or `submit` undid a later command, with exit 0.
- **Cause:** Once the log was trimmed, a repeated append looked like a lost race, and the client decided again.
- **Fix:** The ledger keeps the index and author of clients' last 256 records. A client that seems to have lost looks there, and exits 1 if even that is too short.
- **Test:** `tests/bugs/recovery/lost_reply_repeats_a_set.py`, `tests/bugs/leads/lost_reply_repeats_cancel_or_submit.py`, and the test in `crates/protocol/src/ledger/requests.rs`.
- **Cost:** Up to 8 KiB in the log's snapshot.
