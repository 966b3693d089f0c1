# A deaf capture writes gaps over all that its peer hears

**Found by** a tester (a model).

**How it showed.** One of two captures lost the link at which it listens, so it heard neither the antenna nor its peer, but it still reached the store. The other heard every frame and journalled on.
Then S3 refused puts for 9 s. Everything from the start of that outage to the end of the night was saved as zeros, also after S3 was back. Both captures exited 0. With the link up, the same outage cost nothing.

**Promise.** "While the store is down, samples wait in `--memory`", and each capture takes over from the other "within about a second" (`docs/live.md`).
That page also says that a missed packet becomes a gap if the other capture is out of reach for 3 s. That may excuse a few seconds, but not a night that a capture hears and can write.

**Cause.** Read, and it fits the times. The deaf capture gives its peer up after 6 s in which the journal stands. A batch of only gaps needs no put (`Writer::upload`), so it commits through etcd while the other waits for S3.
That makes it the lane's writer. `Recorder::run` relieves a writer only when a stream stands still, and the gaps keep it moving. So the capture that hears never writes again, although its frames are 3 s ahead of the gaps.
By reading, a restart of the hearing capture that takes over 6 s does the same.

**Suggested fix.** Relieve a writer as soon as it commits a gap where this capture has frames, or whenever this capture holds frames that are older than the lateness.
Let a capture that cannot ask its peer commit a gap only after a put of its own has succeeded and the peer has had time for one too.

**Test.** `uses/deaf_capture_writes_gaps_over_what_its_peer_hears`, expected to fail.
