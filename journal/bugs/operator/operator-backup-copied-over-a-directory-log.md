# A backup that was copied over a directory store did not take it back

- **Found by:** An independent tester (a model).
- **How it showed:** After a mistaken `rm`, `cp -a backup/. store` and `init --restored` exited 0, and the job was still gone.
- **Cause:** The log's newer records stayed, and the restore went on from them. The manual said that newer files may stay, which [held only with etcd](operator-restore-caught-up-past-a-backup.md).
- **Fix:** `--restored` refuses, and changes nothing, if the log's mark is back behind its records, or if an earlier count is back on both sides. It says to empty the directory, and how to keep the newer log.
  Dropping the newer records was weighed and dropped: marks are not synced, so a power cut leaves the same signs, and they need not name the backup's last record.
- **Test:** `tests/bugs/operator/backup_copied_over_a_directory_store_does_not_go_back.py`.
- **Limit:** A writer that is started before `--restored` goes on from the newer log, and clears the signs (`operator/writer_hides_a_backup_copied_over_a_directory_store`, expected to fail).
