# A failure that the replay needs held a live job up for a minute

- **Found by:** A model, in 7 of 30 runs of `inputs/other_packages_setting_in_open_reaches_another_stage`.
- **How it showed:** A Python stage failed the check of its first firings, and the job stood still for 60 s before it was `failed`.
- **Cause:** In those runs the other stage had saved one more token. The rescue had to replay it, and that stage's trial failed too. A rescue only guessed from a stall that it was stuck, so a live job got the whole minute.
- **Fix:** Shards say which processes are stopped for good, and which sinks are behind. If one of those sinks waits for such a process, or the process itself is behind, any job fails after 5 s.
- **Test:** `inputs/failure_that_the_replay_needs_holds_a_live_job_up`: 61 s before, and 7 s now.
- **Cost:** Those answers are longer. A chain of waits that passes a full queue proves nothing, so that case still takes a minute.
