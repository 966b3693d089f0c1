# Checks of the verdict that were changed

| check | change | why it is as strict |
| --- | --- | --- |
| `test_a_night_with_no_listener_left_has_no_input` | It expects `antenna Hill, antenna Vale` for the sources' names, and the same verdict once the job is paused | Antennas now go by one name. The second look is new: the verdict used to turn into `falling behind` and `stopped` after 5 s |
| the two unit tests of `watch/src/limit.rs` | Replaced, with the rules that they tested | The store, a link and holders that are down are now each injected in `drills/holdups.rs`, or put in words by the new unit tests |

A tester (a model) who did not write it read both changes, and ran neither. The browser's test is stricter. The new unit tests check only the words for a given cause, so finding
the cause now rests on the drills. Those missed that [a healthy worker can be named](../../decisions/what-a-job-waits-for.md#at-full-size) at full size. The three failures below are still to be traced.

## Glances in the simulator

Every lane is woken for its glances, as on workers. When that was first tried, the shifted schedules failed drills, and for a while only the new drills had those wakes.
The same failures show today with more seeds, and were traced there.

| drill | what it showed | cause |
| --- | --- | --- |
| `no_life_begins_from_a_former_keepers_copy`, seeds 62 and 73 | "the floors lack tokens" | In seed 62 the new keeper is the leader, so the drill kills all three. That is the listed bug of `a_new_leader_begins_no_life_from_a_former_keepers_copy`, which costs a whole restart |
| `a_worker_that_reaches_no_other_costs_two_spares_at_most`, seed 12 | a restart beside its two lives | Two workers are blamed for one's broken paths, and "no worker delivers" a floor to a successor. That belongs to the blaming of paths |
| `a_hold_that_outlasts_a_life` | in 1,000 seeds its planted rule only hung the job | Wrong bytes need a round of holds that ends long after a worker that had answered was replaced. `death_in_a_slow_change` freezes another thread for that, and shows them in 7 seeds of 300 |

Two wrong guesses came first: a `set` just as the new life starts showed no wrong bytes in 300 seeds, whether the replay was quick or slow.
The planted rule keeps its signs, and the earlier drill still runs, with and without it.
