# Restarted listeners heard nothing until the store was back

Found by a tester (a model), at 36bdd967.

- **How it showed:** An antenna's three listeners were restarted in turn while S3 was down. From the third restart on, 15 s of every antenna were a gap.
- **Cause:** A worker opened its store before it took packets.
- **Fix:** It [listens by the map on its disk](../../decisions/listening-without-the-store.md) meanwhile.
- **Test:** `nights/restarted_listeners_hear_nothing_until_s3_is_back`.
- **Cost** (by reading, not timed): A worker's disk gains a copy of the map. Such a listener overwrites nothing, and a job waits for it as for a paused one.
