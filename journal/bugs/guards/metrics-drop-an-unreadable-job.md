# The metrics dropped a job whose network could not be read

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** A stalled job had no verdict, so no alert could fire.
- **Cause:** `add_verdicts` skipped a job with no view.
- **Fix:** Its verdict is `unchecked`, on which the shipped alert fires.
- **Test:** `guards/metrics_drop_a_job_whose_network_cannot_be_read`.
- **What is left:** By reading, a network that takes over 3 s to fetch stays `unchecked`.
- **Cost** (by reading, not timed): Nothing in speed or formats. Such a job now raises the alert.
