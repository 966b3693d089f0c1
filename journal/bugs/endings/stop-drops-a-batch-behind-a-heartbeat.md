# `stop` drops a batch behind a heartbeat

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** Of 500 acknowledged tokens, 9 were saved and none kept. `stop` exited 0.
- **Promise:** A stop takes back no acknowledged input, and ends a generator that such input waits for only on your word.
- **Cause:** `holds_none` in `laps.rs` is true of every process with one input. Behind a `gather` with a generator that input does not end, so a stage still has its batch when it counts as passed. It writes that in `finish`, once the generator of the next join has ended too.
- **Fix:** On the way to a join that may drop input, a stage that is not general-purpose passes the end [only once it is over or its state is blank](../../decisions/stop-drops-input-only-on-the-users-word.md). Otherwise `stop` asks.
- **Cost:** It also asks if such a state holds no input, but only a count or the like.
- **Test:** `tests/bugs/endings/stop_drops_a_batch_behind_a_heartbeat.py`.
