# A copy of `kahn cluster`'s folder writes the original's file

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A stopped cluster's folder was copied with `cp -a`, and the copy was started with another `--port` beside the original.
  A test line that was fed to the copy went into the file of the original's `write_file`. The original's job then failed: "from byte 8 on it holds something else". No command warned.
- **Promise:** "A copy never changes the original, or the files that its jobs write." With etcd, a copy "is refused, until you ... run `kahn init --restored`" (docs/backups.md).
- **Cause:** `Cluster::serve` (crates/kahn/src/commands/cluster.rs) runs `kahn init --moved` by itself whenever the port has changed. That is the operator's word that the original is gone, and nobody gave it.
  So the store is no copy, and `Store::names` includes its location, which is `s3://kahn/cluster` in every such cluster. The file's label has that name too.
  By reading, a copy on the original's port, while that is stopped, passes for it as well.
- **Suggested fix:** Note the folder's inode beside the port. If that has changed, run `kahn init --restored`, which leaves the store a copy, and say how to take over.
- **Test:** `tests/bugs/tools/copy_of_a_rehearsal_cluster_writes_the_originals_file.py`.
