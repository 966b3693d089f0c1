# Removing a fork's slow branch gave its backlog to the branch that stayed

Found by an independent tester (a model).

- **How it showed:** That sink got 1,007 of 3,000 tokens twice.
- **Cause:** Ports have no holes, so the branch took the removed one's port, and streams followed ports.
- **Fix:** A channel between the same two processes stays the same channel when one of its ports gets another number. A refusal would have been simpler, but a slow branch always has a backlog, so it could never have been removed.
- **Test:** `a_branch_that_stays_keeps_its_own_tokens` in `crates/client/src/mending/tests.rs`; `tests/bugs/changes/mend_that_removes_a_branch_replays_its_backlog.py`.
