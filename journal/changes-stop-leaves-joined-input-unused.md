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
