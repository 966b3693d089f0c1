# A copy of df82f81's rehearsal cluster passes for the original

- **Found by:** A model, by reading 7e891bf2; then shown with a script. The build before that change has it too.
- **How it showed:** The folder was copied with `cp -a`, and the upgrade was tried on the copy. Its job added a line to the original's file.
- **The promise:** "A copy never changes the original, or what its jobs write outside the store" (docs/backups.md).
- **Cause:** df82f81 writes no file `port`, and `Cluster::serve` takes a folder with neither `birth` nor `port` for a new one.
- **Suggested fix:** Ask `is_younger_than_its_contents` whenever the bucket has a store. The descriptor's time needs no `port`.
- **Test:** `copies/copy_of_an_older_releases_cluster_passes_for_it`.
