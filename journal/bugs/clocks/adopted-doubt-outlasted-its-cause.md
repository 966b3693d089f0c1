# An adopted doubt outlasted the slow route that had caused it

Found by a tester (a model), in the change that has outvoted listeners adopt a verdict. One listener's route slowed across a break, and two with new disks adopted its doubt. When that route recovered, they outvoted it for good.

**Cause.** They took a change of another's route for a step of the clock, and then counted as witnesses.

**Fix.** They say which break they go by. A listener that knew the antenna before that break outweighs them, and they adopt its verdict in turn (`holder/vote.rs`).

**Tests.** `evidence_outweighs_heads`, and `skies/adopted_doubt_outlasts_the_slow_route`. It costs nothing.

**Left.** That is not on their disks. If they restart while the doubt lasts, it takes `--remeasure` to end it.
