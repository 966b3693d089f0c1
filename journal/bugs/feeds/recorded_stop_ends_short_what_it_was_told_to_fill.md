# A recorded `stop --fill-gaps` ends a live source short

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A live source and a generator were in lockstep. The job was cancelled, stopped with `--fill-gaps` and submitted again. It finished with 10 pairs, though the status had both sources end at token 178. There was no gap, event or note. Stopped while running, it had all the pairs.
- **Promise:** Sources in lockstep end "where the furthest one is. The rest catch up", and the sinks hold "exactly what the network gives when its sources end there" (docs/commands.md).
- **Cause:** With no run to choose positions, `level_lengths` (crates/client/src/stopping.rs) takes the furthest live stream for the position, and the streams are ended there for good. It overlooks generators, which `JobDemand` allows for.
- **Fix:** Beside a generator the streams stay open, and `stop` says that it must be run again once the job runs. Having the leader fill them was not built: it would also have to wait for feeders, and report the gap.
- **Cost:** Such a job waits for that second command.
- **Test:** `tests/bugs/feeds/recorded_stop_ends_short_what_it_was_told_to_fill.py`.
