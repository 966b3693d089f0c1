# A copy of df82f81's rehearsal cluster passes for the original

- **Found by:** A model, by reading 7e891bf2; then shown with a script. The build before that change has it too.
- **How it showed:** The folder was copied with `cp -a`, and the upgrade was tried on the copy. Its job added a line to the original's file.
- **The promise:** "A copy never changes the original, or what its jobs write outside the store" (docs/backups.md).
- **Cause:** df82f81 writes no file `port`, and `Cluster::serve` takes a folder with neither `birth` nor `port` for a new one.
- **Fix:** The descriptor's time is asked for whenever the folder has a store and no `birth`. With no `port`, a plain `init` comes first, since the restore was refused at an address that etcd had not recorded.
- **Test:** `copies/copy_of_an_older_releases_cluster_passes_for_it`.
