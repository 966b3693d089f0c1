# A copy takes the workers' disks while the original is away, and its samples are lost

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** While a store's directory was empty, as when it is unmounted, the workers were started on an earlier backup at another path. `init --restored` had called that "a copy".
  They took the disks, and overwrote the samples that the original's cancelled night kept. Once the original was back, its workers were refused their own disks, and the night had "no holder has a copy".
- **Promise:** "A copy never changes the original", and "`--take-over` says that no other copy is in use" (docs/backups.md). Released samples stay until their job has read them (docs/live.md).
- **Cause:** `check_disk` (crates/runtime/src/worker.rs) gives a disk to any store of the cluster if the location that the disk has noted is absent or empty (`has_moved`). It does not ask `is_copy`.
  The worker then notes the copy's names on the disk. A rename of the original has the same effect until its workers have been restarted.
- **Fix:** That the noted location is gone counts only for a store that is no copy.
- **Cost:** A store with its own log that was moved by copying needs `--take-over` for its disks too, as the manual says.
- **Test:** `tests/bugs/upkeep/copy_takes_the_disks_while_the_original_is_away.py`.
