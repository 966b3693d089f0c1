# A sink that was starved for good waited for ever, with a quarter of the memory free

- **Found by:** A reviewer (a model), as an excuse in the simulator's checks. Without it, a drill failed.
- **How it showed:** A fork's second reader waited for a token that an endless source never gave. Its queue needed 80% of the budget, stopped at 75%, and the job only logged a `stall`.
- **Cause:** A starved queue always left a quarter for deadlocks.
- **Fix:** Once it has been refused and has been unread for 30 s, it may have what a deadlock may. That does not hold behind a quiet source, which ends the wait by itself.
- **Test:** The drill `a_sink_that_is_starved_for_good_gets_the_last_quarter_of_the_memory`, and every seed.
- **Cost:** Such a queue can now take the memory that a later deadlock would have had.
