# A user's sink behind a small queue was very slow

- **Found by:** CI, after users' sinks were made to read only what the log has.
- **How it showed:** With a queue of 200 bytes, two jobs had copied under a quarter of 300,000 lines when their two minutes were over.
- **Cause:** Such a sink waits for a commit for each queueful.
- **First fix:** The queue grew, past a stated capacity, with a `grow` event and an exception to the promise that such a capacity never grows for backpressure. A reviewer (a model) found that weaker promise.
  A drill then showed that it also grew once before a slow sink, which had yet to be timed. And it stayed large after a sink had slowed down.
- **Fix:** The tokens that wait for the log are the sink's own intake, as a stored sink's bytes that wait for the store are its output. It widens only for a sink that has been timed and is waiting for the log,
  and narrows when the sink slows down. The event's reason `log` is gone.
- **Tests:** `tests/bugs/operator/upgrade_swaps_own_file_kinds_for_built_in_ones.py`, unchanged, and the drills in `crates/sim/src/drills/own_sinks.rs`.
- **Cost:** The intake lies in the same queue as the channel's tokens, and a fast sink's writer still gets ahead of it by more than the stated capacity. That cannot be avoided at this speed: a token must wait somewhere
  between being summed and being written, and the rate is what waits there over the time of a commit.
- **Still open:** So the promise is weaker than it was, and the simulator's check looser, as an independent checker (a model) found. Up to 16 MiB beyond a stated capacity pass before a user's sink with no event,
  which used to fail as "grew in silence". The shard reports the intake itself, and only the drills check that a slow sink has none; none has a fast sink in an outage, or one that slows down.
  `docs/promises.md` names the limit, and `a_fast_sink_holds_its_writer_to_the_stated_capacity` is expected to fail. Undoing the fix would bring the slowness back.
- **Since then:** [The intake is gone](../../decisions/stated-capacity-before-a-users-sink.md).
