# A spare that was cut off kept the duty of logging gaps

Found by a tester (a model), at 36bdd967.

- **How it showed:** The night stayed healthy, nothing was freed, and after 70 s the disks dropped samples.
- **Cause:** Others stepped in only if its count of turns stood still, and a turn counted though no holder had answered.
- **Fix:** A turn counts only if it gets further, or if every machine answered. While nobody can get further, about one other holder tries in each period.
- **Tests:** `nights/spare_that_is_cut_off_keeps_logging_gaps_and_the_disks_fill`.
- **Cost:** One more survey of the holders in each period, while a machine is down and a job's antennas stand still.
