# A listener whose store hangs as it starts hears nothing

Found by: a model, in a history check with 104 workers and 32 antennas.

**How it showed.** All workers were killed and started together, on crowded cores. Each took about 3 s (at most 5.3 s) from opening the store to taking packets, and those seconds became gaps.
If etcd stops answering within that stretch, the worker takes no packet until it answers again, though its disk has the map. Frames that were sent only to it are a gap, with an event.

**The promise.** `docs/live.md`: a listener that starts while the store is down listens by the last map that its disk has seen.

**The cause.** `open_store` in `crates/runtime/src/worker.rs` goes by the disk's map only if `Store::open` takes over half a second. After a quicker opening, `serve` waits without limit for the array's log, in
`Service::needed_memory` and `Service::start`. Only then is the UDP socket bound.

**The fix.** The first read of the array's log is part of the opening, so the same half second covers it. The budget and the listener go by what was read then.

**The cost.** With a slow store, more starts go by the disk's map at first.

**The test.** `tests/bugs/finals/listener_whose_store_hangs_as_it_starts_hears_nothing.py`. 36bdd967 fails it too.
