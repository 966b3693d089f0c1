# Checks of the verdict that were changed

| check | change | why it is as strict |
| --- | --- | --- |
| `test_a_night_with_no_listener_left_has_no_input` | It expects `antenna Hill, antenna Vale` for the sources' names, and the same verdict once the job is paused | Antennas now go by one name. The second look is new: the verdict used to turn into `falling behind` and `stopped` after 5 s |
| the two unit tests of `watch/src/limit.rs` | Replaced, with the rules that they tested | The store, a link and holders that are down are now each injected in `drills/holdups.rs`, or put in words by the new unit tests |

A tester (a model) who did not write it read both changes, and ran neither. The browser's test is stricter. The new unit tests check only the words for a given cause, so finding
the cause now rests on the drills. Those missed that [a healthy worker can be named](../../decisions/what-a-job-waits-for.md#at-full-size) at full size. The three failures below are still to be traced.

## Glances in the simulator

A lane is woken for its glances only in the drills that ask what the job waits for. Elsewhere it takes them at its next turn, so the other seeds keep their schedules.
While every lane was woken, the shifted schedules failed three drills. None was traced.

| drill | what it showed |
| --- | --- |
| `no_life_begins_from_a_former_keepers_copy`, seed 17 | "the floors lack tokens", the message of a listed bug |
| `no_life_begins_from_a_floor_that_the_last_one_has_passed` | None of its 24 schedules met that bug |
| `a_worker_that_reaches_no_other_costs_two_spares_at_most`, seed 8 | Two restarts beside its two lives |

The wakes were tried again at 76b10362, after [two faults](../../decisions/store-storms.md) had been repaired. Those three drills then passed, as did all others but one. That proves little, since their schedules had shifted again.
The one was `a_hold_that_outlasts_a_life`: in 1,000 seeds its planted rule only hung the job, and never gave wrong bytes. That drill must aim better at its race before every lane can be woken, so the wakes are still only in the new drills.
