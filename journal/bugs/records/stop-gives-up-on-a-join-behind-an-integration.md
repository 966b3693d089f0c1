# `stop` gives up on a join that waits for an integration

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A `zip` paired live tokens with those that another `zip` folds from 12 s of a paced generator. `stop` exited 0 after 6 s, with none of the acknowledged tokens in the output, and an event that called them passed over. If the join folds the same 12 s itself, `stop` waits, and all are used. A `slice` with 9 s left to skip, and a `deal` whose turn comes in 9 s, did the same (one run each).
- **Promise:** "A generator that is joined to live input goes on until that input is used" (docs/commands.md). A stop "takes back no saved output and no acknowledged input" (docs/promises.md). The join passes nothing over, and `joins.rs` says that a wait for a clock never counts.
- **Cause:** `passes_over` (crates/core/src/leader/job/joins.rs) takes any stage that has read and not written for a filter that drops tokens. But a `zip`, a `slice` and a `deal` are sure to write after a number of tokens that their parameters give.
- **Suggested fix:** At such a kind, follow the wait further upstream. Count time only at a `filter`, a `switch` or a stage of the user's.
- **Test:** `tests/bugs/records/stop_gives_up_on_a_join_behind_an_integration.py`.
- **Fix:** The wait is followed upstream through a `zip`, a `slice` or a `deal`.
- **Cost** (by reading, not timed): `stop` waits for as long as such a stage takes to write, where it gave up after 5 s.
- **What is left:** Nothing tells a user's stage that integrates from a filter. So after 5 s `stop` exits 1, and [the job goes on](../../decisions/stop-drops-input-only-on-the-users-word.md) until its input is used.
