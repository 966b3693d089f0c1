# A job that started before a change of rate cost the night

Found by a tester (a model), at 36bdd967.

- **How it showed:** It stayed paused and kept all later samples, so the night beside it lost 23 of 40 s.
- **Cause:** A block of another rate was an error that was tried for ever.
- **Fix:** Such samples count as lost, so the job fails. [Its later samples give way](../../decisions/stopped-jobs.md).
- **Tests:** `known/job_that_starts_before_a_change_of_rate_costs_the_night`.
- **Cost:** None. The job is still accepted at first, and only its worker's log names the rate.
