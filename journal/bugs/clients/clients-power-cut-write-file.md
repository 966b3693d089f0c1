# After a power cut, `write_file` took its own file for another's

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Zeros at the end of the last block failed the job.
- **Cause:** Zeros were forgiven only by a flag in the state, which was unset in early checkpoints.
- **Fix:** They are forgiven if the label, which is synced before the first write, is this job's.
- **Test:** `tests/bugs/clients/power_cut_fails_write_file.py`.
