# `init --moved` adopted a stale or partial copy

Found by an independent tester (a model).

**How it showed.** A copy that lacked one `feed`, or the last 2 s of output, or half of its objects, was adopted, and the original shut out.

**Cause.** The only check was the count of marks, which allowed a difference of one, lags by seconds, and is copied before the objects.

**Fix.** etcd records which mark the store has acknowledged. And before anything changes, `--moved` checks that every object which the log names is there at its length: networks, chapters, kept output, checkpoints and input.

**Test.** `objects_that_are_one_mark_older_than_the_log_are_noticed`; `a_copy_that_lacks_any_needed_object_is_not_whole`.

**Cost and limits.** A move lists every job's folder, and reads its chapters. A store that was damaged before needs `--restored`.
