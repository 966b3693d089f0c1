# A paused listener dropped frames that waited in its socket

Found by an independent tester (a model). After a pause of 6 s, about half of them were lost.

**Cause.** It read more than its room for frames before drafting any. It also stamped packets before reading them and ticked after, so its clock ran past unread frames.

**Fix.** It drafts after each half second of samples, stamps packets once they are read, and ticks with the time from before it read.

**Test.** `tests/bugs/holders/held_up_listener_drops_frames_in_its_socket.py`.
