# `stop` drops the rest of the longer of two live streams

- **Found by:** A model, while looking for the same mistake as in [a join with a generator](stop-deletes-the-input-that-it-has-passed-over.md).
- **How it showed:** A `zip` paired 8,000 acknowledged bytes, which had passed a stage, with 80. After `stop`, 80 were paired and none were kept.
- **Cause:** Input counts as used once the source's own reader has taken it. The `zip` ends with the shorter stream, and drops what waits in later queues. By reading, a feeder that ends that stream does the same.
- **Test:** `tests/bugs/records/stop_drops_the_rest_of_the_longer_of_two_live_streams.py`.

Open, and only weighed. `stop` ends live streams at once, before any survey, and that cannot be undone. To ask for the user's word it would have to leave them open
until the leader has seen that no join would drop anything, also when the job is not running. The other way is to keep what an ended join had before it, for `export --input`.
