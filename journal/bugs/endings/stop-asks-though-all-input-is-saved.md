# `stop` asks though all input is saved

- **Found by:** A model, while trying to break the fixes of stops and mends.
- **How it showed:** A Python stage had written all 10 events, and found their end. `stop` exited 1 and named unused input in an empty channel. Before f61dd360 it finished the job.
- **Promise:** A generator that is joined to live input goes on until that input is used.
- **Cause:** In `joins.rs` a user's join passes the end only by writing once more. One whose input `may_end`, and which writes only for that input, never does. Only `--drop-input` ends it.
- **Fix:** A survey says [whether a state is blank](../../decisions/stop-drops-input-only-on-the-users-word.md). A stage with such a state has written all that follows from what it has read, so it need not write again.
- **Cost:** Python tells that with each firing. A join that has a state and outlasts its input still makes `stop` ask, and the message now names that state.
- **Test:** `tests/bugs/endings/stop_asks_though_all_input_is_saved.py`.
