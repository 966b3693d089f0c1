# A restore caught up with an upgrade that had been undone

- **Found by:** An independent tester (a model).
- **How it showed:** An upgrade was undone with df82f81's `init --restored`, and made again. A later restore of etcd alone replaced the job's saved bytes with those of the history that had been given up.
- **Cause:** Earlier releases neither discard the log's copies nor list their restores. The abandoned copies had the higher index, so they passed for the newest, and for descendants of any snapshot.
- **Fix:** Every restore replaces the cluster's key and raises the count past the store's. So copies are chained only under one key, the chain with the highest count is the newest, and one whose count is lower than the snapshot's is not caught up with.
  Deleting copies that are ahead of etcd was dropped: after an unnoticed restore, those are the very ones that are needed.
- **Test:** `tests/bugs/operator/restore_catches_up_with_an_upgrade_that_was_undone.py`.
- **Limit:** A snapshot from the abandoned history itself is not known for one, since the earlier release has recorded nothing of where the two parted.

Expected to fail, for what is left: `operator/snapshot_of_a_history_that_the_first_release_gave_up_is_taken`.
