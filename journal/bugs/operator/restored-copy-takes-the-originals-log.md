# `init --restored` on a copy took the original's log without `--take-over`

- **Found by:** A tester (a model).
- **How it showed:** With `--etcd` forgotten, the original's workers exited, and its job's next output went to the copy.
- **Cause:** `Site::rewrite` replaced etcd's record of the store whatever the flag.
- **Fix:** Without the flag, a store that is not in the recorded place needs another etcd than the one that it came with. A trial key shows whether new URLs lead to the old one.
  Refusing only if the original is in sight or in use was rejected: just after a backup it is idle, and its etcd has exactly what the snapshot has.
- **Test:** `a_backup_gets_the_originals_etcd_only_if_it_takes_over`; `operator/restored_copy_without_take_over_takes_the_originals_log`.
- **Cost:** A backup that is tried out on another machine needs other URLs for its etcd, even on loopback. Objects that are put back in place without the flag take 4 s longer, to see that no other store makes marks.
- **What is left:** A copy at the same path on another machine, with the original's etcd in reach, looks just like objects that were put back, as long as the original is idle.
