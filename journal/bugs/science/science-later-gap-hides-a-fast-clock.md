# A later gap hides a wrong clock's return

665b144 has it too.

**Found by** random files with five faults in 1,500 frames, made to check [another fix](../regression/regression-gap-is-taken-for-a-wrong-clock.md). 9 of 40 had misplaced frames, and the same 9 with 665b144. One of them now has more misplaced frames, and several lose more good ones.

**How it shows.** A clock is 17 frames fast for 178, and 33 frames are lost 52 later. The run is played at its wrong time.

**Cause**, as read from the code. The return is sought at doubling distances. If another fault lies between the same two places and moves the times the other way, no return shows.
The missed return can then be paired with a later step, which costs the good frames between.

**Fix.** No sample of the headers can rule a step out, so `vdif/clock.rs` reads them all, lists each sender's steps, and pairs each step back with the step forward that fits best. That is done once, at submission, and kept with the file's sum.
A job that has no such list (an older one, or a file with over 1,000 runs) makes it on the worker, at the first frame that does not follow on. Overlapping faults, and a clock whose error changes once, are found too.

**What failed.** The search for a frame's twin first bisected across other steps back, and missed it in 11 of 3,000 random files. Taking the first frame of the range made that 5. It now keeps to the stretch since the last step back.

**Test.** `science/later_gap_hides_a_fast_clock`, `no_other_fault_hides_a_wrong_clock`, `a_wrong_clock_is_known_though_its_error_changes`.

**Cost.** Submission reads a VDIF file's headers once more, or twice if it has a step back.

**No fix.** 2 of those 3,000 files (seeds 1490 and 1785; the test runs the first 300) are still misread: a slow clock's whole run lands in a gap just before it, and has the very bytes of frames that came late and a second gap.
`science/slow_clock_in_a_gap_passes_for_late_frames` is expected to fail. Nor can a file tell which of two equal steps forward belongs to a step back; the nearer is taken.
