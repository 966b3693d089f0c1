# A DADA part that fills a gap fails a job at its recovery

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A job played the first and third parts of a recording. The second was copied beside them, and the worker was killed. The job failed, and said that the first part had been changed.
- **Promise:** Parts may leave gaps, and only a file that changes fails a job (docs/recordings.md). Killed workers fail none (docs/promises.md).
- **Cause:** `later_files` (crates/recordings/src/dada/sequels.rs) keeps to the number of the pinned files, and not to their names. By reading, a second stream's file with a pinned offset does the same to numbered parts.
- **Fix:** The sum of each later part has that part's name, and the job plays those. If one is missing, as when all have been renamed, it goes by their number as before.
- **Cost:** A name for each part in the stored network. A job of an earlier release has none, and still fails until the new part is moved away.
- **Test:** `tests/bugs/backups/dada_part_that_fills_a_gap_fails_a_job_at_its_recovery.py`, and `a_job_keeps_to_its_parts_whatever_comes_beside_them` in `crates/recordings/tests/recordings/dada.rs`.
