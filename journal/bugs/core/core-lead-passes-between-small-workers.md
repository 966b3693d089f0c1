# The lead passed between two workers that were too small for the job

- **Found by:** The simulator, in seed 6311188 of 1020fc00.
- **How it showed:** With no fault, a job never started. Two workers took the lead from each other every 2 s, and the third, which could have held the graph, never got it.
- **Cause:** The standby is chosen by the power of two of its memory, and then by its id, so that it seldom changes. All three had the same power.
- **Fix:** While a job waits for a larger leader, a worker that is too small for it is the last choice.
- **Test:** The drill `a_leader_that_is_too_small_gives_way_to_one_that_is_not`.
