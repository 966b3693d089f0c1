# A recorded stop refuses input that the job then waits for

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A live source had 100 tokens, and a generator in lockstep with it 300. The job was cancelled, and `stop` said that it "finishes when it next runs". The feeder offered the rest, was told that the source "takes no more than 800 bytes", and exited 1. The next run chose 2,400 bytes as the position, and was still waiting for them after 20 s. Without the `cancel`, the input is taken and the job finishes.
- **Promise:** Sources in lockstep end "where the furthest one is. The rest catch up" (docs/commands.md). Input that cannot be had again can now only be filled with zeros, or left out.
- **Cause:** With no run to choose positions, `before_stop` (crates/client/src/demand.rs) takes the furthest live source for the final bound. But `choose_positions` (crates/core/src/leader/job/stop.rs) also counts the generators, and an unpaced one is always ahead by its queue. By reading, a job that has failed, or has no leader for 10 s, does the same.
- **Suggested fix:** While the positions are open and the job has a generator, journal what comes without acknowledging it, or wait as when a leader is choosing.
- **Test:** `tests/bugs/records/recorded_stop_refuses_input_that_it_then_waits_for.py`.
- **Fix:** A feeder takes the furthest live source for the end only if nothing can raise that. With a generator it waits for the job's next run.
- **Cost:** Such a feeder of a cancelled job used to exit 1 at once.
