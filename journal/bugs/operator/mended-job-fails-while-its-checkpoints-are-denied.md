# A mended job failed while its store denied its checkpoints

- **Found by:** A tester (a model).
- **How it showed:** A mended job with no live input was `failed` after an outage of its store, and needed `submit`.
- **Cause:** Only a live job kept looking, though a mended one cannot replay either.
- **Fix:** Every job that has nothing to start from keeps looking.
- **Test:** `operator/mended_job_fails_while_its_checkpoints_are_denied`.
- **Cost:** If the checkpoints are truly lost, the job is paused with that cause until it is cancelled.
