# A listener with an old map saves another sender's frames

**Found by** a tester (a model).

**How it showed.** A station was mapped to another sender while one listener was off. That listener started during an outage of etcd, and heard the former sender. Its frames were saved in a gap of the right one's, with no event.
If the former map had another sample rate too, the night stood still at that gap, or failed for missing input. 354aa458 saves a gap both times.

**Promise.** "Packets from unlisted senders change nothing", and a job saves again within 15 s of a repair (`docs/promises.md`).

**Cause.** Read. `Service::start_by` drafts by the map on the disk. `Service::join` keeps those drafts though the store's map has other senders or another rate, and the owner fills gaps from them.

**Test.** `skies/listener_with_an_old_map_saves_another_senders_frames`, also with `--rate`.

Open.
