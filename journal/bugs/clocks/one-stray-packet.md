# One packet with a wrong timestamp cost many frames, or was saved

Found by testers (models), in seven scripts. A stray among an antenna's first packets took a right frame's place, or set the time and cost half a minute. One in a burst, or an old repeat, cost up to 19 right frames.

**Cause.** Every rule took one frame for evidence: of a step, of a stretch's delay, or of the time.

**Fix.** `assembler/strays.rs`, before all of them. A frame that is out of sequence waits for its sender's next. If the sender goes on as though it had been in sequence, and another frame has its time, it is set aside.

**What failed.** Doing so among frames that overtake each other: right frames were taken for strays, and the one frame that showed a step was dropped. So it rests for the lateness after any frame has gone back.

**Tests.** `assembler/tests/strays.rs`; in `tests/bugs`, the five scripts of `files/` about strays and a mistimed first packet, `regressions/stray_packet_costs_a_capture_its_first_seconds` and `antennas/old_repeat_costs_a_bursty_antenna_timely_frames`.

**Cost.** After a loss, an uneven sender's first frame waits for its second.

**Left.** A stray that is stamped back into a hole, or before an antenna's first frame, contradicts nothing and passes for a late frame.
