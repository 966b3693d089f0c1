# A stopped job cost another night its samples

Found by a tester (a model), at 36bdd967.

- **How it showed:** Beside a failed job, a night of other antennas was zeros from 34 s on. So was the night after an upgrade that had paused the one before.
- **Cause:** A job claimed all samples up to its end, whether or not it could read them.
- **Fix:** [Its later samples give way](../../decisions/stopped-jobs.md).
- **Tests:** `holes_begin_after_what_was_heard_and_only_while_nothing_is_read`; `known/failed_job_costs_another_night_its_samples`, `operator/night_that_an_upgrade_pauses_costs_the_next_its_samples`.
- **Cost:** The map's log has format 3.
