# A recorded `stop` never finishes if a live source in lockstep is short

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A job in lockstep had 80 bytes of input, in tokens of 64, and no worker. `stop` exited 0, and said that the job "finishes when it next runs". On its next run it waited for good, and the `stall` did not mention the stop or its flags.
- **Promise:** A source that stays short makes `stop` exit 1, and name `--fill-gaps` and `--end-short` (docs/commands.md).
- **Cause:** Without a flag or a leader, `end_streams` (crates/client/src/stopping.rs) returns no shortfalls, and only that command ever ends or fills a short stream.
- **Fix:** Only the wrong answer is fixed. `stop` says that the job cannot finish until the source is fed, and names that source and both flags. The job still waits, as it must: a feeder may yet bring the rest, and only the user can choose between zeros and a short end.
- **Why it still exits 0:** The manual of every release promises that for a job that is not running. `after_a_recorded_stop_only_what_will_be_read_is_acknowledged` and `records/stop_with_no_leader_ends_a_feeder_that_must_catch_up` require it with a short source. The script now takes either exit code, but then requires the source, the flags, and that the advice finishes the job.
- **Cost:** One more read of the journal.
- **Test:** `tests/bugs/feeds/recorded_stop_never_finishes_within_a_token.py`.
