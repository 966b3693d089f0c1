# A copy of the last release's `kahn cluster` writes the original's file

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** The folder of a `kahn cluster` of 36bdd967 was copied, to try the upgrade out. The copy's job added a test line to the original's file.
  The original's job then failed at its next line: "from byte 8 on it holds something else".
- **Promise:** "A copy never changes the original, or what its jobs write outside the store" (docs/backups.md). The changelog names "a copied folder of `kahn cluster`".
- **Cause:** `Cluster::serve` (crates/kahn/src/commands/cluster.rs) knows a copy only by a file `birth` that differs. 36bdd967 wrote none, and a missing one counts as equal.
  So the copy gets plain `init`, or on another port `init --moved`, and passes for the original. Its sinks of a user's own would run too.
- **Fix:** With no `birth`, the file `port` decides: a file that was born after it was last written is a copy's (`files::is_copy`). Taking every such folder for a copy would have held up the original's jobs after the upgrade.
  A copy that keeps no times, as with `cp -r`, passed that. But MinIO keeps the time of `kahn-store.json` within a file, and only in a copy is the bucket's folder born after it.
- **Left:** A copy that keeps no times, and that 36bdd967 has itself run on another port, which wrote that file anew.
- **Test:** `tests/bugs/upkeep/copy_of_the_last_releases_rehearsal_cluster_writes_the_originals_file.py`, and `restores/timeless_copy_of_the_last_releases_cluster_passes_for_it`.
- **Cost** (by reading, not timed): One listing, at the first start after the upgrade. An original that was itself once moved by copying can pass for a copy, and its jobs then wait for `--take-over`.
