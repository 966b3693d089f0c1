# A second backup caught up with the history that followed the first restore

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** A store was emptied and taken back to an early backup, and ran on. A later backup was then copied over it. `init --restored` exited 0 and "caught up", so the job failed on a missing checkpoint, with output of the wrong history. The later snapshot alone was taken too, and replaced the only copies of the current log.
- **Cause:** After going back, indexes and marks were used again. A backup that is copied over is known by its mark being the lower, and here it was the higher; the log's copies were then judged by index alone.
- **Fix:** A restore raises the mark to the time in milliseconds, so every earlier history's is lower. It also adds its starting point to etcd's key `restores`, which the copies carry. The log catches up only with a later state of its own history; a forked snapshot goes back if its backup is there, and is refused otherwise.
- **Test:** `tests/bugs/operator/second_backup_catches_up_to_an_abandoned_history.py`, and a unit test in `store/src/log/restores.rs`. The first try missed the copied-over case: the new history must have more records than the backup, but fewer marks.
- **Cost and limits:** If the clock has gone back, a backup that is copied over may be refused until the directory is emptied first. A snapshot that is newer than the point to which an earlier restore caught up is refused too. Restores by an earlier release left no entry.
