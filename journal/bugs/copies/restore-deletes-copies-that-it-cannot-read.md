# A restore deletes copies of the log that it could not read

- **Found by:** A model, by reading; then shown with two scripts.
- **How it showed:** etcd was lost. The bucket listed the log's copies, but answered `NoSuchKey` for them for 5 s. `init --restored --take-over` exited 0 with no warning, kept the snapshot's log, and deleted the sound copies. Acknowledged input was gone, and on an empty etcd so was the job.
  With one flipped bit in the only copy and an empty etcd, it warned, began an empty log, deleted that copy and exited 0.
- **The promise:** "The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md). A healing MinIO can say that a saved object is missing, and "a reader or a job waits two minutes before it believes so" (docs/promises.md).
- **Cause:** `Copies::read` gives `None` for a piece that is denied or damaged, and `newest` passes over it. `lead` refuses only if a later piece that was read has news. `begin_anew` then deletes all the pieces.
- **Fix:** A restore refuses, before the key is replaced, if a listed piece cannot be read and may have more than both the readable ones and etcd. An empty log may have been made by then, which commands refuse as one that has gone back.
- **Cost:** A last piece that a failed put has left unreadable must be moved away.
- **Test:** `copies/restore_deletes_a_copy_that_a_healing_store_denies`, and `copies/restore_starts_an_empty_log_over_a_damaged_copy`.
