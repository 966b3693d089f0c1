# A backlog grew after a fork, in many copies

**Found by:** an independent tester (a model).

**How it showed:** A job that needs 100 MiB was out of memory on 1 GiB.

**Cause:** A queue was priced by what its writer had written to it alone, so one after a fork tied with the one before, and the
tie goes to the nearer to the reader.

**Fix:** Its cost also counts what the writer wrote to its other outputs that probes have found full.

**Test:** The drill `a_backlog_lies_before_a_fork_that_would_copy_it`, and
`tests/bugs/core/backlog_grows_after_a_fork_and_runs_out_of_memory.py`.

**Notes:** Counting all outputs would misprice a thin tap beside a stream that flows freely. Counting those that are full now
would miss a sibling whose backlog has moved further down. An output that was full once counts for the rest of the run, so the
choice can err towards the queue before the fork.
