# An interrupted `stop` had to be run again

Found by an earlier tester (a model); K48.

- **How it showed:** The job waited for ever for a live source whose feeder had gone.
- **Cause:** Only the client ended the streams.
- **Fix:** The leader does too. In lockstep it does not, since only the user may choose between zeros and a short source, and the streams that are long enough need no end.
- **Test:** `a_stop_that_gets_no_further_than_its_request_ends_the_job` in `crates/kahn/tests/commands/stopping.rs`.
