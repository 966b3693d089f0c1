# A mark that was not deleted made a restore go back

- **Found by:** It was a known issue. A tester (a model) showed it.
- **How it showed:** One delete failed during an `rm`. After etcd was restored, the job was back without its output.
- **Cause:** An old mark beside a newer one was taken for proof that a backup had been copied over the store.
- **Fix:** etcd's key `cleared`, and so the log's copy, says how far marks have been deleted. Only a mark below that has come back.
- **Test:** `known/mark_that_was_not_deleted_makes_a_restore_go_back`.
- **Cost:** One more small write to etcd for each mark, which is every two or three seconds under load.
- **What it broke:** A second tester (a model) showed the reverse. If a mark's delete was slow or failed, a backup that is copied over the store is now caught up from, where 36bdd967 went back.
  Marks alone cannot tell the two cases apart, so the restore now [looks at the log's copies too, and asks if it is still in doubt](../../decisions/a-restore-in-doubt-asks.md).
