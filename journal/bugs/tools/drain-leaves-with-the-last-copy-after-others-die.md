# A drained worker leaves with the last copy of its samples

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A listener's drain waited for a job's checkpoint. Meanwhile the antenna's other two listeners were destroyed. The drained worker exited at once, and `drain` said "has left", with exit 0.
  It had the only copy of 8 s that a night kept, and was the only listener. With its disk taken away, the night stayed paused with none of its 800 frames. If the two are destroyed just before the drain, that is refused, and nothing is lost.
- **Promise:** "A drain waits until two others have the worker's samples. It exits 1 unless ... those that answer include a listener of each antenna", and if any two machines are destroyed, "nothing released is lost" (docs/live.md).
- **Cause:** `Drain::run` (crates/kahn/src/commands/drain.rs) calls `await_relief` only before it tells the worker. At `Action::Exit`, `serve` (crates/runtime/src/worker.rs) calls it again only after SIGTERM.
  The wait between is a second or two for floors, up to an integration for an observation, and without bound behind a long firing or an outage of the store.
  A death in that time restarts the job without the leaving worker. So the very fault that makes its copy precious also ends its wait.
- **Fix:** A worker with a disk checks again before it exits, and stays as a holder until others have its samples, or until SIGTERM. `drain` waits with it; only the worker's log says why.
- **Test:** `tests/bugs/tools/drain_leaves_with_the_last_copy_after_others_die.py`.
