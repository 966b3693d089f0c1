# A copy of MinIO's drive on a full disk passed for the original

- **Found by:** A new tester (a model), who was given the fixes to the store to break.
- **How it showed:** `rm` there removed the original's job from the log.
- **Cause:** A process whose trial put was refused was let in, though `rm` needs no put.
- **Fix:** It then puts the trial at the known address, and looks for it at its own.
- **Test:** `tests/bugs/operator/full_copy_on_second_minio_changes_original.py`.
- **What failed, and what is left:** A copy still passes if neither server takes a put, or the original is out of reach.
