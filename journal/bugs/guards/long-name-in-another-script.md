# A job with a long name in another script could not be submitted

- **Found by:** A tester (a model).
- **How it showed:** `check` took a name of 44 Cyrillic letters. `run` exited 1 after 30 s: "File name too long".
- **Cause:** The store spells a byte that is not ASCII with three, so the job's folder had over 255.
- **Fix:** `folder_for` cuts short a name that would not fit, and ends it with its checksum.
- **Test:** `guards/job_with_a_long_name_in_another_script_cannot_be_submitted`.
- **Cost:** If a restore loses such a job whole, `kahn jobs` and `rm` know it by the short name.
