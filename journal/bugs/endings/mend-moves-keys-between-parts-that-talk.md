# A mend moves keys between parts that talk to each other

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** Two counters behind a `fork` also told each other their sums. A mend gave both another hash with no refusal, and each total began again at 1.
- **Promise:** A mend gives a part with a state another share of a stream only on your word.
- **Cause:** `repicked_in` in `parts.rs` spares each process that every branch reaches. Through the channels between the parts, every branch reaches every part.
- **Fix:** If all branches reach a picker, but it is not the first on each, nothing behind the pickers is taken to get every key.
- **Cost:** More mends of two stages behind a fork need `--keep-state`.
- **Test:** `tests/bugs/endings/mend_moves_keys_between_parts_that_talk.py`.
