# Short lost frames kept their weight

**Found by** an independent tester (a model).

**How it showed.** With a tenth of 250-sample frames lost, an antenna's visibilities were 0.90 of the truth, unflagged.

**Cause.** The channelizer knew a gap only as 256 aligned zeros.

**Fix.** Any 32 zeros in a row are a gap, which covers live frames. An observation's recordings widen shorter holes to that, as frames may hold four samples and real ones ring into a hole.
At first that also made a gap of the zeros with which a cable's delay starts the night, which an existing test caught. Up to 255 of those still pass.

**Test.** `a_gap_is_found_wherever_it_lies`, `a_lost_frame_of_any_length_takes_its_blocks_weight`, `tests/bugs/science/short_lost_frames_keep_their_weight.py`.

**Cost.** `channelizer` has version 3. Noise with a deviation under about 0.4, which is below the documented least of 1, now looks like gaps. Dumps lose up to 31 samples beside a short hole.
