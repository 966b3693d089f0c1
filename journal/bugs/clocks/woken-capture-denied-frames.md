# A woken capture denied frames that waited in its socket

Found by a tester (a model). One capture missed packets while the other was paused for 1.8 s. They became gaps, though the other had them all.

**Cause.** A capture answered its peer with what it held at that moment, and the peer took that for final.

**Fix.** The answer says how far behind its socket is, and where frames wait to be judged. The peer settles only up to there, and asks again.

**Test.** `antennas/woken_capture_denies_frames_that_wait_in_its_socket`.

**Cost.** The answer has changed, so both captures of a pair must be upgraded together.
