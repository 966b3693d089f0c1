# A test of the page hung if its `stop` came too soon

- **Found by:** A whole CI run, in which `test_run_shows_its_last_state_before_its_server_ends` waited for 12 minutes.
- **Cause:** The test stopped its job as soon as the page said `running`, and ignored the exit code. Until the deadlock is logged, `stop` exits 2, since no source feeds one sink. That is documented, and 354aa458 does the same in 6 of 6 tries.
- **Fix:** The test waits until that sink is stuck, demands exit 3 of `stop`, and waits for `run` for a minute at most. It keeps all its other assertions.
- **Cost** (by reading, not timed): Nothing: only a test has changed.
