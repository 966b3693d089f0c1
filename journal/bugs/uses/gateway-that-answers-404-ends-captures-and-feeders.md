# A gateway that answers 404 ends captures and feeders

**Found by** a tester (a model).

**How it showed.** A gateway before S3 answered 404 to everything for 3 s, as some do while they have no server behind them. `capture` and `feed` exited 1 with "not found" for the object that they were putting.
The capture's samples were lost from then on, with those in its memory. Two captures that are peers both exit. Workers, `wait` and `cat --follow` rode it out. With 301, 400, 403 or 502, so did the capture.

**Promise.** "A `feed` that has begun ride[s] out the loss of all workers and of the store" (`docs/promises.md`). "While the store is down, samples wait in `--memory`" (`docs/live.md`).

**Cause.** Read. On a bucket, `put_copy` (`crates/store/src/objects/copies.rs`) converts errors with `convert`, which makes any 404 but `NoSuchBucket` a `NotFound`. That is not transient, so `Troubles::persist` gives up.
Only a directory's puts use `convert_in_put`.

**Suggested fix.** Use `convert_in_put` for a bucket's puts too: a put of a new key cannot rightly be "not found". Let a capture try again after any error but a refusal of its own, since its exit loses samples.

**Test.** `uses/gateway_that_answers_404_ends_captures_and_feeders`, expected to fail.
