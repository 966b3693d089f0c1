# Samples on former holders that are out of reach are called gone

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** An antenna was mapped to other listeners between nights, and its former ones were paused for a few seconds. A job with a start from before the change was refused with exit 2:
  "the workers no longer hold all of the samples from ... Start at ... or later". Just after the pause, `kahn dump` gave those very samples. Whoever follows the advice leaves them to be overwritten.
- **Promise:** A night's `--start` "may be as far back as the disks reach" (docs/nights.md). Only a job "whose start is gone is refused" (docs/promises.md).
- **Cause:** `overwritten_until` (crates/ingest/src/array/mod.rs) uses `find_lost` (crates/journal/src/give_up.rs). That is made for `give-up`, and takes a former holder that doesn't answer to have nothing.
  By reading, `Bystander::is_gone` does the same, so a dump may say "the disks no longer hold it" for what is only out of reach.
- **Fix:** `find_missing` names a machine that may have the blocks and is silent. `submit` then exits 1 and names it, and so does `dump`, after its 10 s. Only `give-up` and expendable jobs do without the silent.
  Accepting the job was rejected: if that worker is gone for good, the job would wait and keep all later samples.
- **Cost:** A start that is too early gives exit 1, and not 2, if a former holder is away.
- **Test:** `tools/paused_holders_samples_are_called_overwritten`.
