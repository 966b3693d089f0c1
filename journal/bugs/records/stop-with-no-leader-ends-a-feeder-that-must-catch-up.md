# A stop with no leader ends a feeder that must catch up

- **Found by:** A tester (a model), by reading; then in 1 of 8 plain tries, and with a script.
- **How it showed:** A job with two live sources in lockstep was asked to stop while no worker was up. The feeder of the source that was behind exited 1, saying that it "takes no more than 0 bytes", and its `--acks` fell from 2720 to 0. The source stayed short of the other, and the input that it needed was dropped.
- **Promise:** Sources in lockstep end "where the furthest one is. The rest catch up". `--acks` prints how many bytes are durable "at the start and whenever that grows" (docs/commands.md).
- **Cause:** `stop` logs its request first, and how far each source was fed in a second record. Between the two, `least_position` (crates/client/src/demand.rs) finds no lengths, and gives 0. With no leader, `before_stop` takes that for final. By reading, a cancelled or failed job does the same, and a `stop` that is killed between its records leaves it so.
- **Suggested fix:** While the job `awaits_fed`, wait, or measure the journal and log the second record.
- **Test:** `tests/bugs/records/stop_with_no_leader_ends_a_feeder_that_must_catch_up.py`.
- **Fix:** The feeder waits for the second record, by the same rule as for [a generator](recorded-stop-refuses-input-that-it-then-waits-for.md).
- **Cost** (by reading, not timed): Such a feeder waits until the second record is logged, which may be as long as no worker is up.
