# A listener that woke, or was starved, dropped what it had read

Found by a tester (a model), at 36bdd967.

- **How it showed:** After a pause of 8 s, frames that waited in its socket became zeros, as too much for the disk. So did 3 to 6 s on workers with almost no CPU.
- **Cause:** The listener read at full speed and at a raised priority, and dropped the drafts that passed their share of memory.
- **Fix:** It leaves packets in the socket until the disk has caught up, unless a write takes over 3 s. The holder's and the disk's threads have the listener's priority.
- **Tests:** `antennas/woken_listener_drops_its_backlog_as_too_much_for_the_disk`, `known/starved_listeners_drop_frames_that_they_have_read`.
- **Cost:** A disk that is steadily too slow now loses packets in the socket, and its listener can delay a gap by the socket's depth.
