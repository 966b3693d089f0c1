# Checks changed with copies of late seats

| check | change | why it is as strict |
| --- | --- | --- |
| the simulator's `check/regrowth.rs` | A growth for a replay is justified by what any earlier run **and any of its epochs** had written. It saw only the last epoch of an earlier run | Seed 1480 has no copy. A writer reached token 24, went back to 15 in a new life, and the job restarted before that had replayed. The next run needed room for the 24, which saved output rested on. The check's own comment already named "each earlier run and epoch" |
| the simulator's pictures | A copy is in none until it takes over | New checks cover it until then (`check/copies.rs`), and a copy that finds anything fails the seed |
| seeds with random moves | Three of four move by copies | The fourth still moves plainly, as does every seat with a user's sink |
