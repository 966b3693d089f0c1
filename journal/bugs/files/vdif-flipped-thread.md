# A flipped bit of a thread's number refused a VDIF file

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** A file of two threads was refused, and the first remedy left out a third of it.
- **Cause:** The frame strayed into the other thread, where two frames then had one time.
- **Fix:** If two frames of a thread have one slot, and another thread lacks just that slot, both are dropped (`strays` in `vdif/track.rs`).
- **Test:** `files/lone_damaged_header_refuses_a_recording`, and `a_flipped_bit_of_a_time_or_a_thread_costs_one_frame`.
- **Cost:** The sound twin is lost too, since nothing tells the two apart. Such a file's headers are read twice.
