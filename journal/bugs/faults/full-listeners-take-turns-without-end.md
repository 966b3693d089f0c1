# Full listeners take turns without end

Found by a tester (a model). 36bdd967 does not have it.

**How it showed.** A cancelled job kept samples until all three listeners' disks were full, reserve included. Three spares had room, and no job ran.
Twelve antennas changed their holders 183 times in 20 s, and went on so. Each change is a record in the log. With two spares there was none.

**Promise.** "Memory and space stay flat" (`docs/promises.md`).

**Cause.** This was read. An owner asks for a change if a holder is full and `has_roomy_spare`. But `choose` takes a full listener if none of the chosen listens.
So each epoch has a full listener and two spares, and the third spare is the reason for the next.

**Test.** `faults/full_listeners_take_turns_without_end`.
