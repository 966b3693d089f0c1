# A late mark beside failed deletes passes for a backup

- **Found by:** A model, by reading; then shown with a script.
- **How it showed:** A gateway passed a put of a mark on late, and failed every delete of the log's copies. Only etcd was lost. `init --restored` went back unasked, and gave up acknowledged input.
- **Cause:** Those are [both signs of a backup](../../decisions/a-restore-in-doubt-asks.md). The mark is known to have been deleted, but the old copy is not.
- **Fix:** A restore never goes back without `--go-back`, also to a snapshot of another history. Nothing reads how far marks were deleted any more.
- **Not built:** A receipt for the deleted copies, at three more calls for each whole copy. A late put of a copy could still stand in for the failed delete.
- **Test:** `restores/late_mark_and_failed_deletes_pass_for_a_backup`, and `later_work_is_given_up_only_on_the_users_word`.
- **Cost:** With etcd, a backup that is copied over newer files needs the flag. Without it `init` exits 2, changes nothing, and names the flag. An emptied directory or prefix needs none.
- **Checks that changed:** `operator/second_backup_catches_up_to_an_abandoned_history` passes the flag where it copies a backup over the store. The control of `tools/slow_deletes_keep_a_restore_from_going_back` may now be asked for it.
  `operator/backup_copied_back_does_not_undo_rm` took a refusal for right, and now requires the job to be back.
