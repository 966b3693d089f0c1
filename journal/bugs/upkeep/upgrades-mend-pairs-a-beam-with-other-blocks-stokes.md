# The upgrade's mend pairs a beam with other blocks' Q, U and V, and the night's end is never searched

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** An unfinished observation of two polarisations from 36bdd967 was resumed, and `observe --mend` was run, as the changelog says. The job finished with no complaint.
  In three of four runs `verdicts` lacked the last 8 to 11 blocks, so a pulse there is neither listed nor dumped. In those three, the candidate also had another S/N than the reference's.
- **Promise:** "An unfinished observation with two polarisations ... add `--mend` to run that command again" (CHANGELOG.md). Output is never silently wrong or short (the brief).
- **Cause:** The new network adds the channels `{q,u,v}_assembler_N.1 -> baseline_N` (crates/radio/src/observation/wiring.rs). A mend starts a new channel empty, wherever its writer is
  (`Difference::ends`, crates/protocol/src/mend). Those assemblers are some blocks before or behind the baseline, which reads one token of each input (crates/radio/src/search/baseline.rs).
  So for the rest of the night each block takes its noise from other blocks. If a Stokes input was ahead it ends first, and `read_row` then ends the baseline, with the blocks that wait in its window.
  One paced run was level, and had its whole length.
- **Suggested fix:** Refuse a new input of a process that `KEEPS_TIME` unless its writer is at the same step, or leave an earlier job's baselines as they are wired.
- **Test:** `tests/bugs/upkeep/upgrades_mend_pairs_a_beam_with_other_blocks_stokes.py`.
- **Fix:** Since 8faa4134, [an earlier night keeps its wiring](../products/upgraded-night-does-not-resume.md), so it resumes with no mend, and a mend adds no such channel.
- **Cost** (by reading, not timed): Such a night keeps its release's search, without Q, U and V, until it ends.
