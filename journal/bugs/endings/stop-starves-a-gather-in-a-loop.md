# `stop` starves a `gather` in a loop

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** The generator was ended with no `--drop-input`, and the job deadlocked. Of 100 acknowledged tokens, 1 was saved and none kept.
- **Promise:** A stop takes back no acknowledged input, and ends a generator that such input waits for only on your word.
- **Cause:** `reads_all` in `joins.rs` takes every `gather` and `merge` to read on without its generator. In a loop it waits for an input that never ends, and that only the generator keeps going.
- **Fix:** Every join on a loop needs the word.
- **Cost:** A stop behind loops that never drain needs `--drop-input`, and takes 5 s for each.
- **Test:** `tests/bugs/endings/stop_starves_a_gather_in_a_loop.py`.
