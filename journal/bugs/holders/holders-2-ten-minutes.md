# Holders that were away for ten minutes were given up

Found by an independent tester (a model). Released samples became zeros, and behind a long partition an antenna had two histories.

**Cause.** After 600 s a change went on with no answer at all, though the old holders could still be at work.

**Fix.** The timeout is gone. The next epoch begins without a proved end only if the last is surely over: another process has answered for a holder, or the map names none of them. The old stretch then waits for its disks.

**Test.** `holders_that_are_mapped_away_while_they_are_off_keep_their_stretch` and `a_lossy_listener_neither_wins_a_partition_nor_its_end` in `crates/journal/src/sim/drills.rs`.

Holders that were mapped away may not know that, which was [another bug](dropped-holders-release-other-samples.md).
