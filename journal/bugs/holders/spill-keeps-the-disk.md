# A spilled backlog kept the disks while etcd was down

Found by a tester (a model), at 36bdd967.

- **How it showed:** The room was recalled in time, but came back only with etcd. All antennas lost 6 s.
- **Cause:** The shard only halted. Its files went when the leader ended the run.
- **Fix:** The shard frees them, and its loans, as it halts.
- **Tests:** `antennas/spilled_backlog_keeps_the_disks_while_etcd_is_down`.
- **Cost:** None.
