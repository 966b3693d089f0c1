# A later DADA part fails a job at its recovery

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A job played two whole DADA parts, and a third was put beside them. With no fault it finished. After a kill it failed, and said that the first part "has been changed or replaced", which it had not.
- **Promise:** A job fails "if a file changes" (docs/recordings.md), and not because its workers are killed (docs/promises.md).
- **Cause:** `later_files` (crates/recordings/src/dada/sequels.rs) lists the folder at every open, and uses `pinned_files` only to tell old jobs from new. The new part then goes into the checksum.
- **Suggested fix:** Keep only the first `pinned_files` parts.
- **Test:** `tests/bugs/feeds/later_dada_part_fails_a_job_at_its_recovery.py`.
- **Fix:** As suggested. A job is taken for an earlier release's only if the parts with the first one's number are enough for all that it has pinned.
- **Cost:** None.
