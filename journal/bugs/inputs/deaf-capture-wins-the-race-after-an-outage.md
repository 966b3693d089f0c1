# A deaf capture wins the race after an outage

**Found by** a tester (a model).

**How it showed.** One of two captures heard neither the antenna nor its peer, and the other heard every frame. S3 answered 503 to both for 9 s.
In 3 of 14 runs the whole outage was saved as zeros, though the hearing capture held it. Both exited 0. The script picks the moment at which S3 recovers, and then loses every outage.

**Promise.** "While the store is down, samples wait in `--memory`" (`docs/live.md`). This is what is left of [an earlier bug](../uses/deaf-capture-writes-gaps-over-what-its-peer-hears.md).

**Cause.** `HEAD_START` in `crates/ingest/src/capture/recorder.rs` gives the other capture 1 s to repeat its put. But that one waits up to 1.5 s after a refusal (`LONGEST_BACKOFF` in `crates/store/src/endpoints.rs`), and 0.5 s more in `Troubles::persist`.
In one run the deaf capture's probe got through 0.2 s after the outage, and the other's next put came 1.3 s after that.

**Test.** `inputs/deaf_capture_wins_the_race_after_an_outage`.

**Fix,** which [questions through the store have replaced](captures-that-cannot-ask-each-other-write-gaps.md). The probe and the head start are gone. A capture whose frames do not reach the journal says in a log of its lane how many bytes it holds, which takes no put.
A gap of which the peer could not be asked waits while the peer holds more, unless half of this one's memory is used. A peer that has left no sign for 3 s of a working log counts as dead.
That also covers a store that refuses only the capture that hears.

**Cost.** A capture with a peer reads one more log four times a second, and appends as often while it is held up.
