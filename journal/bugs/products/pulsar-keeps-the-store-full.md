# With a pulsar in the beam, `follow --free` gave next to no space back

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** All but 41 KiB of 165 MiB was freed, and the store still held 153 MiB.

**Cause:** `candidates` is never freed. Two in one save are more than the log copies, so each kept a whole object.

**Fix:** Sinks whose tokens are short enough for the log go in an object of their own whenever the log has no room for them all. Those are gathered only with their like from other workers.
More room in the log was rejected: it would fill with weights, and no size is enough for every night.

**Test:** `products/follow_frees_next_to_nothing_with_a_pulsar_in_the_beam`.

**Cost:** One more put in such a save, by a worker that has both sorts of sink.
