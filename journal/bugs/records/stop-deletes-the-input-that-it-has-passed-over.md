# `stop` deletes the input that it has passed over

- **Found by:** A tester (a model), while varying the joins of a stopped job.
- **How it showed:** Live input passed an `add`, and waited before a `zip` whose trigger was rare. `stop` logged that this input was passed over, and exited 0. No sink had any of its 8,000 acknowledged bytes, and `export --input` gave none. Without the `add`, all are kept.
- **Promise:** "Live input that is not known to be used is kept until `rm`", and a stop "takes back no saved output and no acknowledged input" (docs/promises.md).
- **Cause:** Input counts as used once the source's own reader has taken it: see `newly_taken` (crates/core/src/leader/job/frontier.rs), and `follow_checkpoint` and `finish` (cleanup.rs). What waits in any later queue is then only in the checkpoint. The join's end drops it, and the job's end deletes the checkpoint. The loss is as large as those queues have grown.
- **Fix:** [A join is given up on only on the user's word](../../decisions/stop-drops-input-only-on-the-users-word.md), which is `stop --drop-input`.
- **Tests:** `records/stop_deletes_the_input_that_it_has_passed_over` and `records/stop_takes_a_users_integration_for_a_filter` in `tests/bugs`, and the drill `a_stop_waits_for_a_rare_trigger_and_says_so`.
- **Cost:** Such a `stop` exits 1, and its job goes on until the input is used or given up.
