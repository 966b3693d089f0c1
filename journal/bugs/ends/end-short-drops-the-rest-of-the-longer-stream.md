# A stop that ends short drops the rest of the longer stream

- **Found by:** A model, on the release build. 36bdd967 has it too.
- **How it showed:** In lockstep, a `zip` paired 8,000 acknowledged bytes, which had passed a stage, with 80. After `stop --end-short`, none of the rest was kept.
- **The promise:** Live input that is not known to be used is kept until `rm`.
- **Cause:** `pairings::may_pair` takes a stop in lockstep to end all streams at one position. `--end-short` does not.
- **What failed:** Without the test for lockstep in `may_pair`, the script passes. But then a plain stop of even streams keeps used input too, and seed 1184 fails for that.
  By reading, observations that captures feed would also keep more on their holders' disks, and free nothing while a stop catches up, which could cost samples.
- **Fix:** In lockstep, tokens count the same time, so a stream is freed no further than the shortest of those that it meets has been read. That needs no waves, and covers what a state holds.
  `stop` logs that it ends a stream short, and only then does the job keep the paired streams' last stretch.
- **Rejected on paper:** Waves in lockstep too. In an observation each would wait in turn for the dump gate, the RFI merge and the calibration loop, which is some 40 s more input in the store.
- **Cost:** A stream in lockstep that is not fed, or not read, keeps those that it meets in the store until it ends. With one quiet for 150 s, the other filled a store of 100 MiB and paused the job, as it does outside lockstep. Earlier builds cannot read the new record.
- **Test:** `tests/bugs/ends/end_short_drops_the_rest_of_the_longer_stream.py`.
