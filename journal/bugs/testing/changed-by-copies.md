# Checks changed with copies of late seats

| check | change | why it is as strict |
| --- | --- | --- |
| the simulator's `check/regrowth.rs` | A growth for a replay is justified by what any earlier run **and any of its epochs** had written. It saw only the last epoch of an earlier run | Seed 1480 has no copy. A writer reached token 24, went back to 15 in a new life, and the job restarted before that had replayed. The next run needed room for the 24, which saved output rested on. The check's own comment already named "each earlier run and epoch" |
| the simulator's pictures | A copy is in none until it takes over | New checks cover it until then (`check/copies.rs`), and a copy that finds anything fails the seed |
| seeds with random moves | Three of four move by copies | The fourth still moves plainly, as does every seat with a user's sink |

A tester (a model) who did not write them read the changes. The first allows more than before, but only growth up to what some life of the job had really written, which is the check's stated rule. The others are as strict.

That tester began 12 copies on real workers, and made a `set`, cut pairs, or killed the leader or the late worker as they began. Five took over, and all bytes were right. A `stop`, a mend and live input were not tried.
