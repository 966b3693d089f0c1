# `stop` waited for ever on a loop

Found by an independent tester (a model); K48.

- **How it showed:** It was a known issue.
- **Cause:** A stop only ends sources.
- **Fix:** It refuses, and changes nothing, if no source leads to a sink of a running job. For a loop that outlives its source, the leader counts laps once the sources have their ends (`leader/job/loops.rs`).
  After 20 laps and 5 s with no token from outside, the log says so, and `stop` exits 1 with the choice between `wait` and `cancel`.
- **Tests:** `a_loop_with_no_source_is_not_waited_for` in `crates/kahn/tests/commands/stopping.rs`, `tests/bugs/known/stop_waits_for_a_loop_that_outlives_its_source.py`, and for the other side `tests/bugs/changes/stop_gives_up_on_a_loop_that_only_drains.py`.
- **Cost:** An iteration that takes over 5 s for one input now makes `stop` exit 1, though the job finishes. A job with loops is surveyed while it stops.
- **What lost:** Cutting the loop would end the job, but it may be an iteration that will end, and nothing can tell that from one that won't. Its sinks would lose what the network gives for acknowledged input.
  A plain time limit would give up on a loop that only drains, such as an observation's.
- **A regression:** At first all loops, and what lay between them, were judged as one. An independent tester (a model) found that a chain which drained from one loop into another then passed for a loop that goes on, so `stop` exited 1.
  Each strongly connected component now counts its own laps. The test is `tests/bugs/core/stop_takes_a_draining_chain_for_a_loop.py`.
