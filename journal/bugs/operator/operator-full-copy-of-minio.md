# A copy of MinIO's drive on a full disk passed for the original

- **Found by:** A new tester (a model), who was given the fixes to the store to break.
- **How it showed:** `rm` there removed the original's job from the log.
- **Cause:** A process whose trial put was refused was let in, though `rm` needs no put.
- **Fix:** It then puts the trial at the known address, and looks for it at its own.
- **Test:** `tests/bugs/operator/full_copy_on_second_minio_changes_original.py`.
- **What failed:** A copy still passed if neither server took a put. It is now [only read](operator-10-copy-on-second-minio.md).
