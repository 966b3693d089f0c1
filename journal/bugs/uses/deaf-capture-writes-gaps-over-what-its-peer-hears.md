# A deaf capture writes gaps over all that its peer hears

**Found by** a tester (a model).

**How it showed.** One of two captures lost the link at which it listens, so it heard neither the antenna nor its peer, but it still reached the store. The other heard every frame and journalled on.
Then S3 refused puts for 9 s. Everything from the start of that outage to the end of the night was saved as zeros, also after S3 was back. Both captures exited 0. With the link up, the same outage cost nothing.

**Promise.** "While the store is down, samples wait in `--memory`", and each capture takes over from the other "within about a second" (`docs/live.md`).
That page also says that a missed packet becomes a gap if the other capture is out of reach for 3 s. That may excuse a few seconds, but not a night that a capture hears and can write.

**Cause.** Read, and it fits the times. The deaf capture gives its peer up after 6 s in which the journal stands. A batch of only gaps needs no put (`Writer::upload`), so it commits through etcd while the other waits for S3.
That makes it the lane's writer. `Recorder::run` relieves a writer only when a stream stands still, and the gaps keep it moving. So the capture that hears never writes again, although its frames are 3 s ahead of the gaps.
By reading, a restart of the hearing capture that takes over 6 s does the same.

**First fix,** which [signs have replaced](../inputs/deaf-capture-wins-the-race-after-an-outage.md). A capture commits a gap of which it could not ask its peer only within a second of a put of its own. If that put was held up, or the peer wrote last, the peer first gets a second to write.
And gaps alone no longer count as progress for a capture that holds frames, so it relieves their writer.

**Cost.** One small put a second, while a capture without its peer makes gaps.

**Test.** `uses/deaf_capture_writes_gaps_over_what_its_peer_hears`.
