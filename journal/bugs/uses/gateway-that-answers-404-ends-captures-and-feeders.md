# A gateway that answers 404 ends captures and feeders

**Found by** a tester (a model).

**How it showed.** A gateway before S3 answered 404 to everything for 3 s, as some do while they have no server behind them. `capture` and `feed` exited 1 with "not found" for the object that they were putting.
The capture's samples were lost from then on, with those in its memory. Two captures that are peers both exit. Workers, `wait` and `cat --follow` rode it out. With 301, 400, 403 or 502, so did the capture.

**Promise.** "A `feed` that has begun ride[s] out the loss of all workers and of the store" (`docs/promises.md`). "While the store is down, samples wait in `--memory`" (`docs/live.md`).

**Cause.** Read. On a bucket, `put_copy` (`crates/store/src/objects/copies.rs`) converts errors with `convert`, which makes any 404 but `NoSuchBucket` a `NotFound`. That is not transient, so `Troubles::persist` gives up.
Only a directory's puts use `convert_in_put`.

**Fix.** Only a read of a key may be "not found" (`Absence`). For a put or a listing that answer passes, like a 502. A first fix, for puts alone, still lost the capture at the listing of the marks.
A delete believed it too, so a mark that was still there passed for deleted, and a later restore took it for a backup's and gave up acknowledged input (`tools/failed_deletes_make_a_restore_give_up_input`). A delete or a copy now believes only `NoSuchKey`.

**Test.** `uses/gateway_that_answers_404_ends_captures_and_feeders`.
