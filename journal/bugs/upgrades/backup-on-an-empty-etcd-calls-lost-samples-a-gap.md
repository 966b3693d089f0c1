# A backup on an empty etcd calls lost samples a gap

- **Found by:** A tester (a model), by reading two new changes to `init --restored` side by side.
- **How it showed:** A store's directory was put back from a backup, on an empty etcd. A job then asked for two seconds that had been released after the backup, and since been overwritten. It was taken, and saved zeros with no `lost` event. With the backup's snapshot of etcd it has that event.
- **Promise:** Of the time after a backup, what its listeners no longer have "is zeros, after a `lost` event" (docs/backups.md). A gap is what no listener hears (docs/live.md).
- **Cause:** `init` notes a restore in the array's log only `if !store.has_caught_up()` (crates/kahn/src/commands/setup.rs). But a log also catches up with an old backup's own copy of it: on an empty etcd, and by the same code on any snapshot that is older than that backup.
- **Test:** `tests/bugs/upgrades/backup_on_an_empty_etcd_calls_lost_samples_a_gap.py`.
- **Suggested fix:** Always note it. If a catch-up's own outage is to stay a gap, leave it out only when the copy is as recent as what the holders' disks know of.
