# An upgrade fails a job that plays a numbered DADA part

- **Found by:** A tester (a model), while resuming the last release's jobs.
- **How it showed:** A job played `..._0000000000000000.000000.dada`, beside a later part with the number 1. After the upgrade it failed: the file "has been changed or replaced since the job began. Put the old file back". No file was touched. `submit` of the same network is refused, since "process `file` has changed".
- **Promise:** "A build opens the stores of earlier ones, and resumes their jobs", and a job whose kinds have changed stays paused and names them (docs/formats.md).
- **Cause:** `later_files` (crates/recordings/src/dada/sequels.rs) now finds more parts, and their checksums go into the one that `open_reader` compares with the pinned one. The job's `file_sums` say how many files it began with, and are not asked.
- **Test:** `tests/bugs/readers/upgrade_fails_a_job_that_plays_a_numbered_dada_part.py`.
- **Fix:** A job that began with fewer parts keeps to those with its own number. It came with [the fix of numbered parts](../files/dada-numbered-parts.md).
- **Cost** (by reading, not timed): Nothing in speed or formats. Such a job still leaves the later parts out.
