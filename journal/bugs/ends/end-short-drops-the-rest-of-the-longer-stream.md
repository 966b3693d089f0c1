# A stop that ends short drops the rest of the longer stream

- **Found by:** A model, on the release build. 36bdd967 has it too.
- **How it showed:** In lockstep, a `zip` paired 8,000 acknowledged bytes, which had passed a stage, with 80. After `stop --end-short`, none of the rest was kept.
- **The promise:** Live input that is not known to be used is kept until `rm`.
- **Cause:** `pairings::may_pair` takes a stop in lockstep to end all streams at one position. `--end-short` does not.
- **Open. What failed:** Without the test for lockstep in `may_pair`, the script passes. But then a plain stop of even streams keeps used input too, and seed 1184 fails for that.
  By reading, observations that captures feed would also keep more on their holders' disks, and free nothing while a stop catches up, which could cost samples.
- **Left to try:** Log that a stream is ended short, and keep input at the finish only then. The waves must still run beforehand, so their cost to an observation needs measuring.
- **Test:** `tests/bugs/ends/end_short_drops_the_rest_of_the_longer_stream.py`.
