# VDIF frames from a clock that was off for a while were misplaced

**Found by** a review of the known limits (by a model).

**How it showed.** Of 300 frames that were stamped 20 too late, most were played at that time.

**Cause.** Their stamps are those of 20 lost frames, and later of 20 repeated ones. A slow clock gives the same in the other order, by any amount.

**Fix.** `vdif/clock.rs` bisects for the step that undoes the first, and compares the two frames that have one time. A repeat has the same samples; if they differ, the run becomes a gap.

**Test.** `a_wrong_time_displaces_no_frame_and_stretches_no_recording` no longer excuses such runs within a file. `lost_frames_and_as_many_repeated_ones_are_no_wrong_clock`,
`tests/bugs/science/mistimed_frames_are_misplaced.py`.

**Cost.** `recording` has version 4. Each gap reads about 25 more headers. A run during which frames were also lost may be missed.

**No fix.** Five good frames after a gap of 100 at a file's end have the very bytes of five whose clock is 100 fast, so any rule is wrong for one of the two. Leaving them out loses milliseconds, and
playing them could be a wrong answer. That half of the script is now `late_gap_drops_the_last_frames.py`, and is expected to fail. Nor does a file tell which side of a single, lasting step is right.
