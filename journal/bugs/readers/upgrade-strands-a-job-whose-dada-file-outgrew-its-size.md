# An upgrade strands a job whose DADA file outgrew its size

- **Found by:** A tester (a model), while resuming the last release's jobs.
- **How it showed:** The last release was playing, rightly, a file with twice the samples that `FILE_SIZE` states. After the upgrade the job failed, and said to correct `FILE_SIZE`. Once that was done, `submit` and `submit --mend` were refused, since the file had changed.
- **Promise:** "A build opens the stores of earlier ones, and resumes their jobs" (docs/formats.md).
- **Cause:** `add_segment` (crates/recordings/src/dada/stream.rs) also refuses a file that a job has already pinned, and either remedy changes the pinned checksum.
- **Test:** `tests/bugs/readers/upgrade_strands_a_job_whose_dada_file_outgrew_its_size.py`.
- **Fix:** Only a file that no job has pinned is refused.
- **Cost** (by reading, not timed): Nothing in speed or formats. Such a job still plays whatever follows `FILE_SIZE`.
