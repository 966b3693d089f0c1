# A damaged first or last VDIF header played zeros, or refused the file

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** One flipped bit made a file of 2 s play for 34 s, and one of 0.5 s for hours. Other bits had the file refused.
- **Cause:** A lone frame was dropped only if it had a neighbour on each side. With no rate, the longest gap was 60 times 2^24 frames.
- **Fix:** `vdif/damaged.rs` drops a lone edge frame that a run contradicts and no loss explains. With no rate, a gap is measured at the rate that is played.
- **Test:** `files/flipped_second_at_a_files_edge_plays_half_a_minute_of_zeros`, `files/lone_damaged_header_refuses_a_recording`, `regressions/flipped_frame_number_plays_hours_of_zeros`, and `lone_faults.rs`, which flips 61 bits of eight headers.
- **What failed:** Dropping every edge frame beyond a gap of 8 lost the sound first frame before a loss of 200, which a test rightly demands. Dropping every edge frame that steps back hid a mistimed run just before it; now a hole that the run could have left keeps the refusal.
- **Cost:** A sound lone edge frame is dropped if a second or more is lost beside it, or exactly 8, 16, 32... frames.
- **What no reader can do:** A last frame whose number has gained 1, 2 or 4 has the bytes of a sound one after a loss of as many. It is believed, since such losses are far commoner.
