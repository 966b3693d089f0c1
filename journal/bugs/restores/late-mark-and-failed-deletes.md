# A late mark beside failed deletes passes for a backup

- **Found by:** A model, by reading; then shown with a script.
- **How it showed:** A gateway passed a put of a mark on late, and failed every delete of the log's copies. Only etcd was lost. `init --restored` went back unasked, and gave up acknowledged input.
- **Cause:** Those are [both signs of a backup](../../decisions/a-restore-in-doubt-asks.md). The mark is known to have been deleted, but the old copy is not.
- **Fixes that are left to try:** Never go back without `--go-back`. That closes it, but changes the documented steps, and several scripts require that a whole backup needs no flag.
  Or store a receipt once the older copies are deleted, at three more calls for each whole copy. A late put of a copy could then still stand in for the failed delete.
- **Test:** `restores/late_mark_and_failed_deletes_pass_for_a_backup`, expected to fail.
