# Heard frames that become gaps on crowded cores (one cause traced)

**Tried,** at fbd7538b, with four workers on two cores and four antennas whose sender kept time. Each frame was sure to reach only one of its three listeners, so a frame that any one dropped would show.

| load | an antenna's rate | runs of 35 to 45 s | with gaps |
| --- | --- | --- | --- |
| workers paused at random, for 2.5 s on average and 12 s at most | 0.1 MB/s | 3 | 0 |
| the same | 1.6 MB/s | 1 | 0 |
| busy loops, and each second a random 70% of one worker's threads put in the idle class | 0.1 MB/s | 3 | 0 |
| the same | 1.6 MB/s | 1 | 1: two antennas had 22 and 15 short gaps |

**Cause of that one.** No socket dropped a packet, and the events said that two listeners' disks were "too slow". A listener leaves packets in its socket while its drafts wait for the disk, but only until a write has taken 3 s.
After that `Holder::keep_draft` drops the drafts that pass its memory, which held 7 s here. A writing thread that gets no CPU looks like a disk that hangs.

**Not built.** The listener could go on waiting until its socket is nearly full. By reckoning that gains under a second for nine real antennas, and a disk that really hangs would hold every gap up by as much.
Never dropping would let one hung disk stall the night at its first gap, and the socket would overflow anyway.

**Left.** Whether the gaps of [earlier nights](live-gap-with-no-fault.md) had this cause is unknown, since their events were not kept.

**Fixed since, where others are well.** A listener whose disk hangs is replaced as a holder, and its owner fetches its frames from memory. But it dropped its *newest* drafts, and kept those that had long been released.
It now drops the oldest, and no write takes over half of its memory. `a_listener_whose_disk_hangs_passes_its_frames_on_from_memory` loses no frame through writes of 10 s with memory for 4.
If under three disks work for longer than the memory lasts, as in the run above, nothing can be released, and frames are still lost.
