# A plain kill advised `give-up`, and a waiting `stop` did not

- **Found by:** An independent tester (a model).
- **How it showed:** After a listener was killed, a `stall` advised `kahn give-up`, which cannot be taken back, though the wait ended by itself in 4 s. A `stop` that waited for a paused listener said only that workers don't answer.
- **Cause:** One message served every wait for a listener.
- **Fix:** The advice comes only once the wait has outlasted a death, or if no death would end it. `stop` says what it waits for, where the workers are named, and what ends the wait.
- **Test:** `a_plain_kill_is_no_reason_to_give_up` and `a_reader_is_told_which_listener_it_waits_for` in `crates/journal/src/sim/drills.rs`; `a_stop_with_no_holder_up_keeps_what_was_released`.
