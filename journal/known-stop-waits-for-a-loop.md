# `stop` waited for ever on a loop with no source

Found by an independent tester (a model).

- **How it showed:** It was a known issue.
- **Cause:** A stop only ends sources.
- **Fix:** It refuses, and changes nothing, if no source leads to a sink of a running job. A loop that has a source upstream and goes on without it is still waited for.
- **Test:** `a_loop_with_no_source_is_not_waited_for` in `crates/kahn/tests/commands/stopping.rs`.
