# A drain waits for copies of samples that no job keeps

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A cancelled job kept 2 s of an antenna. Later a listener died, and a spare copied those 2 s. The drain of another listener then exited 1 after 20 s: it "keeps 51 blocks of samples that fewer than two other workers have, and nobody is copying them". If the job has no end, the drain succeeds.
- **Promise:** A drained worker exits 0 if its jobs fit on the others (docs/promises.md), three others answer and two have its samples (docs/live.md). "A job keeps no samples beyond its end."
- **Cause:** `scarce_blocks` (crates/ingest/src/array/leaving.rs) passes `kept.start..released` to `scarce_of`, which there bounds only the last epoch. So it counts blocks beyond the job's end, which `copy_history` rightly never copies.
  By reading, it also counts those between two jobs' stretches, since it joins their claims into one range. SIGTERM waits the same 20 s.
- **A second cause,** traced with prints: the stand-in never copied the 20 kept blocks, since it never began its duty for the station. A question about drafts made the station's shelf without waking the task that starts duties.
  Only the next record in the array's log did. A running job writes one every second, which hid it. With none, a stand-in neither copied nor watched its owner.
- **Fix:** Whatever makes a shelf wakes that task. The drain has the blocks that no job keeps [copied too](drain-between-nights-hands-no-samples-on.md).
- **Test:** `tools/drain_waits_for_copies_of_samples_that_no_job_keeps`.
