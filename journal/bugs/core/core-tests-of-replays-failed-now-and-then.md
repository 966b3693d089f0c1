# The tests of replays that differ failed now and then

Found by CI. Both faults were in the tests (`crates/kahn/tests/own_kinds`), and the product's answers were right.

**`a_process_that_does_not_repeat_itself_is_named` gave up.** It killed each run after 2 s, once there was new output. A resumed run needs 3 s to get a leader, so on
a quiet machine it was killed at its first output, before its first checkpoint. If the first kill left nothing to replay, every run then began at the same checkpoint.
The unsaved count began again at the same token, so each replay was right. A copy of that loop showed ten such runs in a row, with output that had no seam.
Load hides it: 72 of 72 passed on a busy machine.

**`a_replay_within_a_shard_is_checked` and `a_replay_between_workers_is_checked` got the sink's name**, 6 times in 112 under load. They are about the writer's check, and need a sink whose
input is not checked in the log. Theirs was trusted, but has been checked since trusted kinds can count as a user's own. When a checkpoint had no reader ahead, that check failed the job, rightly.

**Fix:** Each run lives until it has committed a checkpoint, and the sink counts as built in, so that only the writer's check can pass those two tests.
The five tests that share the loop then passed 400 of 400 times under load.
