# A renamed DADA recording still reads its old parts

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** Two parts got another prefix in their folder, and a mend gave the job the new path. Once another recording had the old names, the job failed at its next recovery, and blamed the sound first file. It also failed, with no recovery, if the parts were copied and the old ones deleted after the mend. Both worked before 58e574ab.
- **Promise:** A file may have been moved (docs/changes.md), and killed workers fail no job.
- **Cause:** A mend keeps the old `name`s in `file_sums`, and `later_files` takes those whenever they all exist, whatever the first file is now called.
- **Fix:** The pinned names count only if they differ from the first file's present name by no more than an offset and a number.
- **Cost:** A renamed recording goes by the number of its parts again, so a part that later fills a gap in it fails the job until it is moved away.
- **Test:** `tests/bugs/repairs/renamed_dada_recording_still_reads_its_old_parts.py`, and `a_job_keeps_to_its_parts_whatever_comes_beside_them` in `crates/recordings/tests/recordings/dada.rs`.
