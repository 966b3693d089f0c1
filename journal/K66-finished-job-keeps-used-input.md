# A finished job kept live input that it had used

Found by the simulator (K66).

- **How it showed:** A job finished, and its journal stayed until `rm`.
- **Cause:** Only the leader's memory knew which sources had been read to their end. A new leader, or a job that was stopped and resumed, forgot it.
- **Fix:** That is now logged.
- **Test:** None that fails without it. The simulator's seeds pass, but its check still has its excuses.
- **Still open:** A worker that dies just as the last sinks end can take the news along. That costs space, and no data.
