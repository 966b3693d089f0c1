# A restart, a new disk or a new map changed the verdict on a clock

Found by a tester (a model), in three scripts. One listener that had restarted or lost its disk believed a stepped clock, and its frames were saved against those that had seen the step. Two that had been down during a change of route outvoted the one that heard it unbroken.

**Cause.** `is_mistimed` counted heads, and gave a tie to those that believed.

**Fix.** Each listener says why it keeps or refuses the frames (`route/evidence.rs`), and that comes first (`holder/vote.rs`): a fringe, then timestamps that went on across the others' break, then having seen the break against having first heard the antenna after it.

**Tests.** `evidence_outweighs_heads`; in `tests/bugs/antennas`, `one_restart_saves_a_lone_antennas_stepped_clock`, `new_disk_makes_a_stepped_clock_believed` and `restarted_listeners_outvote_the_one_that_heard_a_route_change`.

**Cost.** Holders' answers have two more fields. With no sky, new listeners no longer end a doubt about a right clock by chance: `--remeasure` does.

**Then** the evidence was in memory only, so heads decided again once its listener restarted: 8.5 s were saved wrong in `antennas/outvoted_listeners_adopt_the_verdict`.
Now a listener that refuses frames compares its reasons with the others' twice a second (`holder/adoption.rs`). Whoever has seen less takes the other's delay, which it notes on its disk as it does any. A count of heads is never adopted.

**Left.** A listener that hears only that antenna cannot adopt a delay. A refuted clock whose delay is within its lag is refuted only in memory.
