# `Feeder.close`, interrupted and called again, returned with input dropped

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** 1,000 of 51,000 bytes were durable, and the stream was open.
- **Cause:** The first call killed the feed as it left, and the second took a closed pipe for success.
- **Fix:** An interrupted `close` leaves the feed running, and the next goes on waiting. `close` after `abandon` raises if it
  cannot keep its word.
- **Test:** `tests/bugs/clients/interrupted_close_drops_input.py`.
