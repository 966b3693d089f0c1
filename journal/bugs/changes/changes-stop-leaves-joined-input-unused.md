# `stop` left acknowledged input unused if it was joined to a generator

Found by an independent tester (a model).

- **How it showed:** `zip(live, count)` finished with 279,644 of 4,000,000 tokens.
- **Cause:** Outside lockstep, generators were ended at once, wherever the live sources were.
- **Fix:** They go on while acknowledged input that they are joined to is being read, and a second more. This is not exact: tokens that wait in queues for longer than that can still outlast the generator, and a job with a paced source is left as it was, since it might never end.
- **Test:** `tests/bugs/changes/stop_leaves_input_joined_to_a_generator_unused.py`.
- **Cost:** Such a stop takes as long as its backlog.

## Input that waits in queues

- **How it showed:** Beside a paced generator, `stop` exited 0 with 4 of 400 acknowledged tokens used.
- **Cause:** The first fix looked only at the source, and then waited a fixed time.
- **Fix:** The leader follows the end of the live input from process to process, as far as the last join with a generator (`leader/job/joins.rs`).
- **Tests:** `tests/bugs/changes/stop_leaves_queued_input_beside_a_generator.py`, and `stop_ends_a_generator_that_hides_live_input.py` for the other side.
- **What lost:** Waiting without limit never ends for a `merge` that takes the generator first, and reads the input only once that has ended. So 5 s
  in which a join reads on and passes the input over still end the wait, with an event. Running paced generators at full speed would flood a `merge`.
- **Cost:** The stop takes as long as the backlog does at the generator's pace, and up to half a second more for each process on the way.
- **What that broke:** A tester (a model) found that `stop` never ended if the join waited for a generator whose tokens were all filtered out. That now counts as passing the input over, while the sources move.
  So a trigger that is rarer than one in 5 s leaves input unused, with an event. The test is `tests/bugs/changes/stop_waits_for_ever_for_a_filtered_generator.py`.
- **A wrong guess:** I took a join that had read its last live token and was waiting to be done with it. A `zip` holds that token in its state, and one run lost it. A join must now have written since, or have had 5 s to.

## Timers stood in for what the joins were doing

Found by an independent tester (a model).

| how it showed | cause | test, in `tests/bugs/core` |
| --- | --- | --- |
| A `zip` lost its last round beside a slow clock, with no event | It was taken to be done after 5 s | `stop_drops_the_last_token_beside_a_slow_generator.py` |
| A `merge` kept its last token from a second join | Any write was taken for that token's | `stop_drops_the_token_that_a_merge_holds.py` |
| A link that was cut for 9 s lost the whole backlog | A wait for the live input itself counted as one for the generator | `stop_beside_a_cut_link_drops_acknowledged_input.py` |
| `stop` never ended | A filter behind another join was not seen as a generator's | `stop_waits_for_ever_behind_a_filtered_join.py` |
| `stop` never ended, if a `merge` hid its input and kept a later join busy | All joins shared one timer, which any of them reset | `stop_treats_each_join_by_itself.py` |

- **Fix:** A survey says at which port a process waits, and how many tokens it has come for at each. The leader follows a join's wait upstream, and counts time only while a stage there drops tokens or the join
  reads others. A `merge`, or a user's join, has passed its last token only once it has come back for another. Each join is given up on by itself, and the rest of the input is still followed.
- **Cost:** A stop waits for a slow generator's next token, or for a silent one until a `cancel`. A join of a user's kind that never comes back to its input delays it by 5 s, with an event. So does a `merge`
  that had seen the end of its input before a recovery, since a checkpoint doesn't have that.
- **What failed:** The first try followed a wait into a live source, whose journal is no channel, and the leader panicked.
- **What cannot be fixed:** A filter that will pass a token in a minute looks like one that never will, and `stop` must end for that one. The same holds for a `merge` whose clock is far behind. Both are told by an event.
