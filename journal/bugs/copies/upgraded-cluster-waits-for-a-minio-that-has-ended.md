# An upgraded rehearsal cluster waits for a MinIO that has ended

- **Found by:** A model, by reading 7e891bf2; then shown with a script.
- **How it showed:** MinIO could not start in a folder of 36bdd967. `kahn cluster` exited after 150 s with "Connection refused". The build before that change says in 1 s that MinIO has ended, and names its log.
- **The promise:** None with a time. It is a worse report than before.
- **Cause:** `is_younger_than_its_contents` retries its listing without `Site::tend`.
- **Fix:** It calls `tend` between the tries, as `until_done` does.
- **Test:** `copies/upgraded_cluster_waits_for_a_minio_that_has_ended`.
