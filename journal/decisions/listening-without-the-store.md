# A listener starts without its store

**Problem.** A worker took no packet until it had opened its store. So a restart during an outage of S3 or etcd, or a power cut from which those return late, lost samples that reached a sound machine.

**Chosen.** Each disk has a copy of the map. A worker whose store has not opened within half a second listens by that, and writes drafts as ever. All that needs the log or another machine waits.
The same holder and listener then join the cluster, so no frame is lost in between. That makes it a listener that was running and is cut off, a case that the holders' rules already have.

| option (argued) | why not |
| --- | --- |
| Open etcd by the sealed copy of the descriptor | It needs etcd and a static secret. A restored etcd cannot be told without the bucket, so the holder could not safely write or free either |
| Have the last listener stay at SIGTERM | It helps for 25 s, and not after a kill or a power cut |
| Always start by the copy | A worker that is given the wrong store would write to its disk before it is refused |

Its TCP port is bound and silent meanwhile. One that refused connections would pass for dead, and what it alone hears would become a gap.

**Cost.** A job waits for such a listener as for a paused one. It keeps the memory that the copied map needs.

**Left.** It cannot know what jobs keep, so it overwrites nothing. A disk that has gone round then takes a quarter of its size, or 6 GiB. A new disk has no copy, and nor has one that only an earlier release has used.
