# A capture that waits for a dead peer drops what it hears

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** Two captures had a `--memory` of 3 s of samples. One was killed, and the other later missed one packet. It then dropped 1.1 s of frames that it had heard, with the store well.
- **Promise:** Destroying one of two captures leaves no gap, but for a packet that only it heard (docs/promises.md).
- **Cause:** `peer::settle` (crates/ingest/src/capture/peer.rs) holds the stream at the hole for `GIVE_UP_AFTER`, a look at the store and the lateness: about 4 s. `Capture::check` accepts a memory of 2 s, and nothing ends the wait as the memory fills. The default memory holds under 4 s from about 105 antennas on.
- **Fix:** The wait is no longer than the memory lasts, less the lateness and 1.5 s for asking and journalling. It is unchanged from 4.8 s of memory on. A reviewer showed that 1 s was too little for small frames, which cost a fifth more than their samples.
- **Not built:** Giving the peer up once the memory is nearly full would, after a store's outage, write gaps over what the peer has heard. Refusing small memories would stop captures that run today.
- **Still open:** A peer whose machine is silent costs two timeouts of a second on top, and so can a slow store or tiny frames, so with under about 6 s of memory it can still cost heard frames: `callers/capture_that_waits_for_a_silent_peer_drops_what_it_hears`.
- **Cost:** With less memory than that, a missed frame is given up sooner if the peer is only paused.
- **Test:** `tests/bugs/callers/capture_that_waits_for_a_dead_peer_drops_what_it_hears.py`.
