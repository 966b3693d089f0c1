# A later gap hides a wrong clock's return

**Open.** 665b144 has it too.

**Found by** random files with five faults in 1,500 frames, made to check [another fix](regression-gap-is-taken-for-a-wrong-clock.md). 9 of 40 had misplaced frames, and the same 9 with 665b144. One of them now has more misplaced frames, and several lose more good ones.

**How it shows.** A clock is 17 frames fast for 178, and 33 frames are lost 52 later. The run is played at its wrong time.

**Cause**, as read from the code. The return is sought at doubling distances. If another fault lies between the same two places and moves the times the other way, no return shows.
The missed return can then be paired with a later step, which costs the good frames between.

**Test.** `science/later_gap_hides_a_fast_clock`, which is expected to fail. A fix must look at every step between two places, without making each gap of a lossy file read the whole of it.
