# A healed partition handed an antenna to its worst listener

Found by an independent tester (a model). At the repair, the far side installed the holders that it had chosen during the cut, and 2 s of what they missed became gaps.

**Cause.** The holders were chosen before a fence that could wait for minutes.

**Fix.** They are chosen after it, and the other listeners [are asked anyway](../live/live-4-listener-left-out.md).

**Test.** `a_lossy_listener_neither_wins_a_partition_nor_its_end` in `crates/journal/src/sim/drills.rs`.
