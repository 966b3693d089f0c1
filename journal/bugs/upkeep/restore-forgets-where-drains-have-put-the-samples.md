# A restore of etcd forgets where drains have put the samples

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** Two holders of a cancelled night's samples were drained, with exit 0. The third died together with etcd, which was restored from an older snapshot.
  The night waited for the three old disks, although other workers had its samples. `give-up` said that 0 bytes were lost, and the night then saved only zeros.
  With all three drained and replaced in turn, and no machine lost, the night also waited for `give-up`. It then saved its samples, with a `lost` event for all of them.
- **Promise:** "The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md). "A drain waits until two others have the worker's samples" (docs/live.md).
- **Cause:** The stations' logs, which name each epoch's holders, are copied to the store only when something is freed or confirmed. A job that is stopped or waits frees nothing.
  `Drain::run` (crates/kahn/src/commands/drain.rs) calls no `confirm_changes`, and holders that replace a dead one copy nothing either. The restored log names only the former holders.
- **Fix:** `drain` confirms the logs before the worker goes, and after. A machine that has begun an epoch copies the logs within about half a second for each worker of the map, and tries again until that works.
- **Cost:** A drain exits 1 while S3 is down. Each holder that changes an epoch makes a copy of the logs.
- **Test:** `upkeep/restore_forgets_where_drains_have_put_the_samples`.
