# Checks that changed when urgent output went first

| check | change | why |
| --- | --- | --- |
| `leads/freeing_export_after_one_spare_takes_over_deletes_saved_output` | It asks `workers --json` who gathers. A try counts only if that is the job's other worker, and there are as many tries | The gatherer is no longer the last seat |
| `operator/freeing_export_after_two_spares_take_over_deletes_saved_output` | It asks the same, to spare the gatherer's rack | The same |
| `gathering::tests` | They have two gatherers, which are not among the six workers. Workers put alone only if both fail, and a slow first one is a new case | There is a second gatherer |
| `turns_follow_what_the_store_can_take` | Its store also answers small calls. At most 8 puts may be under way on two cores, where 20 could | Turns follow small calls |
| `puts_that_are_stuck_give_up_their_turns` | None but a name: a gatherer still begins with four turns | The fewest are now two |
| `a_slow_or_missing_key_hides_no_quick_one` | The quick key is found after 260 ms, not 270 | The other keys are asked together |
| `a_locked_mark_is_awaited_only_until_a_newer_one_shows` | The locked look ends at the first question to etcd that shows a newer mark, after 5.5 s and not 6. A slow look is still awaited | The caller then looks at that mark |
| `outages::a_checkpoints_put_hangs` | The job is no longer paused. `no_checkpoint` must name the put throughout, a stall must too, and output must go on being saved | A failing checkpoint stopped all output, and no longer does |

A tester (a model) who did not write them read all but the last change. None is weaker, and the bound on turns is stricter. The first script has no bound on tries that do not count, so it would run into its time limit if the job's other worker never gathered.

That tester ran a sink of 8-byte and 300 KiB tokens, `export --free` and a follower through 17 drains, beside kills, `set`, frozen gatherers, and gatherers that the bucket did not answer. All bytes were right. A full store and narrow links were not tried.
