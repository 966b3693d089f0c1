# A restore went unnoticed after a `feed` through slow S3

- **Found by:** An independent tester (a model).
- **How it showed:** With no worker up and 1.2 s a call, `feed` exited 0. After a restore of etcd, `status` exited 0 with 8 of 8008 bytes.
- **Cause:** `feed`, and every command that changes the log, gave the store's mark a second and ignored a failure. `capture` asked for none.
- **Fix:** They wait for the mark. `feed` and `capture` wait as they do for any outage, and another command exits 1 after 15 s of failures. Reports of a journal's trouble don't wait, since that trouble may be the store's.
- **Test:** `tests/bugs/operator/restore_goes_unnoticed_after_a_feed_through_slow_s3.py`.
- **Cost:** On slow S3, a command takes a few calls longer.
- **On a full store,** [ballast makes way](operator-deletions-outrun-the-logs-copy.md) for the mark.
