# `stop` gave up on too much, or waited for ever

Found by an independent tester (a model). All came with the rule that treats each join by itself, and were never released. The scripts are in `tests/bugs/core`.

| how it showed | cause | test |
| --- | --- | --- |
| A zip used 150 of 220 acknowledged tokens | A fork was given up on with the merge that held it up, though its other branch wanted the rest | `stop_gives_up_a_forks_other_branch` |
| `stop` hung with a loop before a merge that is given up on | Waits for input and for room were followed apart, and this chain had both | `stop_waits_for_ever_for_a_loop_before_a_merge` |
| `stop` hung behind a cycle with no memory | The same | `stop_waits_for_ever_behind_a_cycle_with_no_memory` |
| After a restore, an event said that used input was passed over | That a merge had found an input's end was not restored, so it seemed to hold a token | `stop_after_a_kill_says_that_used_input_is_passed_over` |
| A `repeat` was cut within its last token | Its writer's end looked like a read of the next token | `stop_cuts_a_stage_that_still_holds_the_last_token` |

**Fix.** Only joins with a generator are waited for, so nothing else is given up on for being held back. One chain follows both kinds of wait. A join whose chain is still, and comes
round or ends at a full queue of a join that is given up on, is itself given up on, with an event. That takes 21 s, since a cut link looks the same until it ends the run.
Reaching an input's end no longer counts as a firing. A restored merge says which inputs have ended.

**Cost.** Such a stop takes 21 s.
