# A stop that ends short drops the rest of the longer stream

- **Found by:** A model, on the release build. 36bdd967 has it too.
- **How it showed:** In lockstep, a `zip` paired 8,000 acknowledged bytes, which had passed a stage, with 80. After `stop --end-short`, none of the rest was kept.
- **The promise:** Live input that is not known to be used is kept until `rm`.
- **Cause:** `pairings::may_pair` takes a stop in lockstep to end all streams at one position. `--end-short` does not.
- **Suggested fix:** Leave out only jobs with antennas, which are always in lockstep.
- **Test:** `tests/bugs/ends/end_short_drops_the_rest_of_the_longer_stream.py`.
