# `run` waited for ever on a deleted store

- **Found by:** A reviewer (a model). 36bdd967 exited 1.
- **Cause:** [Riding out an unmount](unmounted-store-ends-captures-and-feeders.md) made a missing descriptor a passing trouble, and a deleted store looks the same.
- **Fix:** `run` and `observe` look twice a second. If the descriptor is missing and the nearest folder above it is on the mount that the store was on, they exit 1 and end their workers.
  An open handle would tell a deletion exactly, but refuses an unmount. `inotify` misses a deletion from another machine.
- **What failed:** At first a mount was known by its id, which is another after an unmount. The script passed all the same, even with no fix, as `rm` took the log first.
- **Cost:** A few `statx` in half a second. A store that a file server takes away behind a lasting mount counts as deleted, and the same command resumes the job once it is back.
  Feeders, captures and workers still wait: they hold input, and a backup may be put in the store's place.
- **Test:** `uses/run_waits_for_ever_on_a_deleted_store`.
