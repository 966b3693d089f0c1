# A resumed `feed` exited at a passing 404

Found by an independent tester (a model).

- **How it showed:** MinIO denies objects for some seconds after a restart, and `feed` exited 1 in 0.1 s.
- **Cause:** The comparison asked again only after errors that are known to pass.
- **Fix:** It doubts "not found" for as long as every other reader does.
- **Test:** `tests/bugs/recovery/feed_dies_of_a_passing_404.py`.
