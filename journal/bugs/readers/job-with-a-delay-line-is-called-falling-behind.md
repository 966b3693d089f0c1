# A job with a delay line is called `falling behind`

- **Found by:** A tester (a model), while reading the new rule for which queues count towards the lag.
- **How it showed:** A `fork` fed both inputs of a `zip`, and one channel began with 60 s of `initial` tokens. The output was under 0.5 s late, and the verdict was `falling behind`, "limited by the stage `clock`". 354aa458 calls it `healthy`.
- **Promise:** `falling behind` means that "its lag is over 10 s", and "a queue counts unless its reader waits for another stream that a clock or live input drives" (docs/watching.md).
- **Cause:** Both channels are one link, from `copy` to `pair`. `awaits_no_other` (crates/watch/src/lateness.rs) takes a reader that waits for the same stage to wait for nothing else, so the link's longest backlog counts whole.
- **Test:** `tests/bugs/readers/job_with_a_delay_line_is_called_falling_behind.py`.
- **Fix:** Shards report whether a waiting reader has another input on the same link, which then counts as another stream. It came with [the new rule](../guards/backlog-that-was-not-counted.md).
- **Cost** (by reading, not timed): Each link's counters gain a number, which made the protocol 12.
