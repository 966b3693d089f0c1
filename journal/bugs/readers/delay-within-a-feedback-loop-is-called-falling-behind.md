# A delay within a feedback loop is called `falling behind`

- **Found by:** A tester (a model), while reading the new rule for which queues count towards the lag.
- **How it showed:** Within a loop, a paced stream was paired with itself as it was 60 s before. The output was under 0.5 s late, and the verdict was `falling behind`, by 16 s. With nothing fed back, or with 354aa458, it is `healthy`.
- **Promise:** `falling behind` means that "its lag is over 10 s", and "a queue counts unless its reader waits for another stream that a clock or live input drives" (docs/watching.md).
- **Cause:** `awaited` (crates/watch/src/lateness.rs) leaves out every wait on a link within a loop, even while the loop's entry waits for the clock. So the join seems to wait for nothing, and its standing backlog counts whole.
- **Test:** `tests/bugs/readers/delay_within_a_feedback_loop_is_called_falling_behind.py`.
- **Fix:** Waits within a loop are left out only while none of its stages waits for a stream from outside.
- **Cost** (by reading, not timed): One more pass over a job's links for each verdict. No format changes.
