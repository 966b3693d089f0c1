# A restore caught up past the backup that was put back

- **Found by:** An independent tester (a model). It came with [the copies of the log](operator-8-restored-live-job.md), and was in no release.
- **How it showed:** A backup was copied over the store to undo `rm`, and `init --restored` removed the job again. With `objects/` and etcd put back, it made the log name objects that were gone, and a live job failed.
- **Cause:** The newer copies of the log outlived both ways of restoring, and `init` always took them, in silence.
- **Fix:** The copies lie within `objects/`, and so go back with it. A backup that is copied over the store brings its mark back beside the one that had replaced it. If that is the mark of the restored etcd,
  `init` deletes the copies and does not catch up. It says which it did.
- **Tests:** `tests/bugs/operator/backup_copied_back_does_not_undo_rm.py` and `catching_up_passes_restored_objects.py`.
- **`objects/` alone** (K24), copied over the newer one, brought back no mark, and the job was removed again with exit 0. It does bring back a copy of the log that a later one had replaced,
  so the restore now [asks](../../decisions/a-restore-in-doubt-asks.md). The test is `known/objects_copied_back_do_not_undo_an_rm`.
- **Rejected:** Catching up only if the snapshot names something that is gone. That would forget every job submitted since a snapshot of an idle cluster.
