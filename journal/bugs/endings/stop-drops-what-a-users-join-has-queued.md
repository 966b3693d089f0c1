# `stop` drops what a user's join has queued

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** A stage that limits a rate had 600 acknowledged tokens in its state. `stop` exited 0 with 5 saved and none kept.
- **Promise:** A stop takes back no acknowledged input, and ends a generator that such input waits for only on your word.
- **Cause:** In `joins.rs` a user's join has passed the end once it has come back to that input and written once more. That allows for one token in its state.
- **Fix:** Such a join passes the end [only once it is over or its state is blank](../../decisions/stop-drops-input-only-on-the-users-word.md). Otherwise `stop` asks, and the job goes on until the join ends by itself.
- **Cost:** It also asks if such a state holds no input, but only a count or the like.
- **Test:** `tests/bugs/endings/stop_drops_what_a_users_join_has_queued.py`.
