# `stop` drops the rest of the longer of two live streams

- **Found by:** A model, while looking for the same mistake as in [a join with a generator](stop-deletes-the-input-that-it-has-passed-over.md).
- **How it showed:** A `zip` paired 8,000 acknowledged bytes, which had passed a stage, with 80. After `stop`, 80 were paired and none were kept.
- **Cause:** Input counts as used once the source's own reader has taken it. The `zip` ends with the shorter stream, and drops what waits in later queues. By reading, a feeder that ends that stream does the same.
- **Fix:** Such input is freed only once checkpoints show that it has passed the join, and a stopped job frees no more of it (`pairings.rs`). `export --input` then gives the rest.
- **Tests:** `tests/bugs/records/stop_drops_the_rest_of_the_longer_of_two_live_streams.py`, and the drills `a_stop_keeps_what_the_longer_of_two_streams_has_before_their_join` and `the_input_of_two_joined_streams_is_freed_though_one_is_always_ahead`.
- **Cost:** The store keeps more of these streams: for up to two checkpoints for each channel on the way, and all that follows a token which waits for a quiet stream. A stopped job keeps its last stretch until `rm`, even if it was used.
  The simulator's check that a finished job frees what its first readers took now excuses stopped jobs with several live sources outside lockstep. The first drill holds that to the paired ones.

**What failed.** At first a stream was kept even when all others had ended, so a standing backlog was never freed. CI showed that in `faults/sink_stands_still_after_a_restart_with_nothing_to_replay`, which is unchanged.

**Rejected on paper.** To ask for the user's word, `stop` would have to leave the streams open until the leader has seen that no join drops anything, also when the job is not running. Streams that are being fed are never level, so it would nearly always ask.

**Not covered.** A feeder that ends the shorter stream before any stop ends the join, and the rest is dropped, as the network asks. What a stage holds in its state counts as passed.
Antennas that workers listen to are left out, since a waiting token would fill their disks and cost later samples. An observation is in lockstep anyway.
