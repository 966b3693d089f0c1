# A `set` during a replay was logged behind saved output

Found by an independent tester (a model).

- **How it showed:** Found twice (also as leads 5, after a drain and a crash). The output matched no network, or had the change later than its logged position.
- **Cause:** The log learnt how far the processes with settings had come only with some checkpoints. A run that restored an older snapshot, or a light checkpoint, could be behind what a durable one depended on.
- **Fix:** That bound is logged with every checkpoint, light or durable.
- **Test:** The simulator checks it at every checkpoint (`check_pieces`); `tests/bugs/recovery/set_during_replay_splits_history.py` and `tests/bugs/leads/set_after_a_drain_is_behind_the_checkpoint.py`.
- **Cost:** A few bytes in the log for each such process that has moved, with each checkpoint.
