# A dump waited for disks that were back

Found by a tester (a model), at 36bdd967.

- **How it showed:** Three holders restarted with no job, one of them late. Long afterwards `kahn dump` lacked seconds that a job then read from the same disks.
- **Cause:** Owners settled only the stretches in doubt that a job kept.
- **Fix:** They settle the others too, one try each second, after those that jobs keep.
- **Tests:** `antennas/dump_waits_for_disks_that_are_back`, and the drill `a_stretch_that_no_job_keeps_is_settled_once_its_disks_are_back`.
- **Cost:** While a stretch cannot be settled, its owner makes a few calls a second.
