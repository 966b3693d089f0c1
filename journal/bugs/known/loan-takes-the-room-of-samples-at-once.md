# A new loan to a backlog takes the room of samples at once

- **Found by:** A model, in a run of `antennas/spilled_backlog_keeps_the_disks_while_etcd_is_down` on busy cores.
- **How it showed:** A job spilled its backlog again just after etcd was back, and the night lost 0.1 to 0.2 s. That happened in 2 of 9 runs, and in 2 of 8 on a85d1060.
- **Cause:** Backlogs were offered half of what samples did not keep, which took no account of the disk's reserve. From about half full, a whole loan left samples less than the 4 s of a recall, and from three fifths none at all.
- **Fix:** An offer never goes beyond what samples can spare for those 4 s.
- **Test:** `a_whole_loan_leaves_samples_the_time_of_a_recall`, and that script, which is unchanged.
- **Cost:** On a disk that samples have half filled, a backlog gets less. What it got beyond that was recalled at once.
