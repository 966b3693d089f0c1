# `Feeder.flush` confirmed bytes that were then refused

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A second feeder with no offset was told that its new bytes were durable.
- **Cause:** `flush` compared its position with the stream's length.
- **Fix:** `feed` also tells the package how far this input is durable or has been compared, and `flush` waits for that.
- **Test:** `tests/bugs/clients/flush_confirms_refused_bytes.py`.
