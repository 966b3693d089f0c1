# A restart, a new disk or a new map changed the verdict on a clock

Found by a tester (a model), in three scripts. One listener that had restarted or lost its disk believed a stepped clock, and its frames were saved against those that had seen the step. Two that had been down during a change of route outvoted the one that heard it unbroken.

**Cause.** `is_mistimed` counted heads, and gave a tie to those that believed.

**Fix.** Each listener says why it keeps or refuses the frames (`route/evidence.rs`), and that comes first (`holder/vote.rs`): a fringe, then timestamps that went on across the others' break, then having seen the break against having first heard the antenna after it.

**Tests.** `evidence_outweighs_heads`; in `tests/bugs/antennas`, `one_restart_saves_a_lone_antennas_stepped_clock`, `new_disk_makes_a_stepped_clock_believed` and `restarted_listeners_outvote_the_one_that_heard_a_route_change`.

**Cost.** Holders' answers have two more fields. With no sky, new listeners no longer end a doubt about a right clock by chance: `--remeasure` does.

**Left.** Evidence is in memory only, and the loser does not adopt the verdict. So with no sky, heads decide again once the listener that had the evidence restarts.
