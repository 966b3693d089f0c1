# `stop` waited for ever on a loop with no source

Found by an independent tester (a model).

- **How it showed:** It was a known issue.
- **Cause:** A stop only ends sources.
- **Fix:** It refuses, and changes nothing, if no source leads to a sink of a running job. A loop that has a source upstream and goes on without it is still waited for.
- **Test:** `a_loop_with_no_source_is_not_waited_for` in `crates/kahn/tests/commands/stopping.rs`.
- **Why that stays open:** Such a loop may be an iteration that will end, and nothing can tell that from one that won't. Cutting it would break the promise that the sinks get all that the network gives. The script is `tests/bugs/known/stop_waits_for_a_loop_that_outlives_its_source.py`.
