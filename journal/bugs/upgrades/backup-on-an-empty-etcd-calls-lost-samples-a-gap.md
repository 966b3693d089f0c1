# A backup on an empty etcd calls lost samples a gap

- **Found by:** A tester (a model), by reading two new changes to `init --restored` side by side.
- **How it showed:** A store's directory was put back from a backup, on an empty etcd. A job then asked for two seconds that had been released after the backup, and since been overwritten. It was taken, and saved zeros with no `lost` event. With the backup's snapshot of etcd it has that event.
- **Promise:** Of the time after a backup, what its listeners no longer have "is zeros, after a `lost` event" (docs/backups.md). A gap is what no listener hears (docs/live.md).
- **Cause:** `init` notes a restore in the array's log only `if !store.has_caught_up()` (crates/kahn/src/commands/setup.rs). But a log also catches up with an old backup's own copy of it: on an empty etcd, and by the same code on any snapshot that is older than that backup.
- **Test:** `tests/bugs/upgrades/backup_on_an_empty_etcd_calls_lost_samples_a_gap.py`.
- **Fix:** A restore on an empty log is always noted.
- **Cost:** If only etcd was lost, and an empty one takes its place, the outage is `lost` and no gap.
- **Tried:** Noting every restore. The outage of an etcd that is put back from a snapshot then has no `gap` event, and `live/night_fails_after_etcd_is_restored` failed for that.
- **Left:** A backup that is restored with an older snapshot than its own, against the manual. The store and etcd are then just as if only etcd had been lost at the time of the backup. Only the holders' disks could tell.
