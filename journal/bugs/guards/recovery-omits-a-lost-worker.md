# No event named a worker that died with the leader

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** `lost` was empty, and only `replaced` had the address.
- **Cause:** `lost` was filled from the job's workers, among which a spare had already taken its place.
- **Fix:** Replaced workers that are gone count too.
- **Test:** `history/recovery_event_omits_a_worker_that_died_with_the_leader`.
- **Cost** (by reading, not timed): Nothing in speed, availability, formats or protocol.
