# Stopping a job in a backup cut the original's file

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** 24,000 bytes became 8,000.
- **Cause:** At the end of its input, `write_file` cut off whatever followed.
- **Fix:** It never cuts. A file that is longer than the job's output fails the job.
- **Test:** `tests/bugs/operator/stop_on_copy_cuts_originals_output_file.py`.
- **What failed, and what is left:** A store that is put back from a backup has lower run numbers than the label, so its job
  waits, and names the label to delete.
  In a copy, `stop` ends once the job has failed, after up to two minutes of retries. The script used to pass if `stop` timed out; it must now end, with the label and without.
