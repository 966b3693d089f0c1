# A deaf capture wins the race after an outage

**Found by** a tester (a model).

**How it showed.** One of two captures heard neither the antenna nor its peer, and the other heard every frame. S3 answered 503 to both for 9 s.
In 3 of 14 runs the whole outage was saved as zeros, though the hearing capture held it. Both exited 0. The script picks the moment at which S3 recovers, and then loses every outage.

**Promise.** "While the store is down, samples wait in `--memory`" (`docs/live.md`). This is what is left of [an earlier bug](../uses/deaf-capture-writes-gaps-over-what-its-peer-hears.md).

**Cause.** `HEAD_START` in `crates/ingest/src/capture/recorder.rs` gives the other capture 1 s to repeat its put. But that one waits up to 1.5 s after a refusal (`LONGEST_BACKOFF` in `crates/store/src/endpoints.rs`), and 0.5 s more in `Troubles::persist`.
In one run the deaf capture's probe got through 0.2 s after the outage, and the other's next put came 1.3 s after that.

**Test.** `inputs/deaf_capture_wins_the_race_after_an_outage`.

Open.
