# A refreshed copy of a rehearsal cluster cannot start

- **Found by:** A model, by reading 675d5192; then shown with a script. The build before that change starts the copy.
- **How it showed:** A cluster's folder was copied and tried out. For a second try the original was copied over it with `cp -a`. `kahn cluster` stood for 60 s, and exited with "add --go-back", a flag that it lacks.
- **The promise:** `kahn cluster` goes on in a folder that has a cluster, and a refusal names a step that can be taken. Deleting the copy first works.
- **Cause:** `Cluster::serve` runs a bare `init --restored` for a copy. That went back by itself, and now asks. etcd and MinIO end with the command.
- **Fix:** `kahn cluster` passes `--go-back` if `init` asks for it. Its etcd lies in the same folder, so it is never all that was lost.
- **Test:** `copies/refreshed_copy_of_a_cluster_cannot_start`.
