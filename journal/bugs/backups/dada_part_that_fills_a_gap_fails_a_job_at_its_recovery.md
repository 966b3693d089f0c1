# A DADA part that fills a gap fails a job at its recovery

- **Found by:** A tester (a model), by reading a fix; then shown with a script.
- **How it showed:** A job played the first and third parts of a recording. The second was copied beside them, and the worker was killed. The job failed, and said that the first part had been changed.
- **Promise:** Parts may leave gaps, and only a file that changes fails a job (docs/recordings.md). Killed workers fail none (docs/promises.md).
- **Cause:** `later_files` (crates/recordings/src/dada/sequels.rs) keeps to the number of the pinned files, and not to their names. By reading, a second stream's file with a pinned offset does the same to numbered parts.
- **Suggested fix:** Pin the parts' names or offsets.
- **Test:** `tests/bugs/backups/dada_part_that_fills_a_gap_fails_a_job_at_its_recovery.py`.
- **Open:** A job stores its files' sums and not their names. No fix was tried.
