# Between nights, a drain hands no samples on, and takes an antenna's last listener

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** With no job, an antenna's three listeners were drained one after the other, beside three idle workers of the map. Each drain exited 0 at once.
  Nobody heard the antenna any more, and a stretch that `kahn dump` had just given could no longer be dumped. With a job that keeps it, the stretch is copied, and the third drain exits 1.
- **Promise:** "A drain waits until two others have the worker's samples. It exits 1 unless three other workers of the map answer, and those that answer include a listener of each antenna" (docs/live.md).
  "A worker that holds antennas' samples first hands them on" (docs/balancing.md). Neither page mentions jobs, and a night's `--start` "may be as far back as the disks reach" (docs/nights.md).
- **Cause:** `scarce_blocks` (crates/ingest/src/array/leaving.rs) looks only at the stations and blocks that bound jobs need. With none, it asks no holder, and `has_disk` is false, so both refusals are skipped.
  New holders copy only kept blocks too (`copy_history`, crates/journal/src/holder/duty.rs).
- **Fix:** A drain looks at every station of the map, and at all that the worker has of it. It has the present holders copy the blocks that no job keeps (`journal/src/leaving.rs`), newest first.
  Each stops where it would have to overwrite newer samples, so the copying ends on disks that go round. Holders that copied all of the past by themselves would triple their load for that long after every fault.
- **Cost:** Such a drain takes half as long as the stretch that it hands on, which can be hours. SIGTERM gives that its 25 s. The last listener of an antenna must be mapped away before it is drained. Holders have one more request.
- **Tests:** `tools/drain_between_nights_hands_no_samples_on`, `tools/drain_copies_samples_that_no_job_keeps`, and the drill `samples_that_no_job_keeps_are_handed_on_as_far_as_no_newer_ones_go_for_them`.
