# An upgrade skips seconds of a damaged recording

- **Found by:** A tester (a model), while resuming the last releases' jobs.
- **How it showed:** 36bdd967, or 354aa458, was playing a VDIF file with one stale first frame and some 300 lone damaged headers. After the upgrade the job finished with exit 0 and no event. It lacked 1.5 s of sound frames, and all later samples were 1.5 s early. That is the output of neither build. With a frame that ends in a fill pattern, or a stray last frame, the rest of the file is played by the new rules.
- **Promise:** "A build opens the stores of earlier ones, and resumes their jobs" (docs/formats.md), and every sink saves what its network gives.
- **Cause:** A job keeps its file's survey only if that has at most `MOST_SURVEYED_RUNS` runs (crates/recordings/src/recording.rs). Otherwise each worker surveys the file anew, by its own build's rules. Those now drop a lone first frame, so the file begins later, but `recording` still has version 5 and its state counts samples from the old beginning.
- **Test:** `tests/bugs/upgrades/upgrade_skips_seconds_of_a_damaged_recording.py`.
- **Fix:** A survey is now pinned in a list, which is empty if it is too long. A job whose sums have no such list plays odd frames as its release did, so it resumes with the same samples. That also covers a pinned survey that was made for another thread of the file.
- **Cost:** One flag, read in three places. Such a job keeps the misreadings of its release.
