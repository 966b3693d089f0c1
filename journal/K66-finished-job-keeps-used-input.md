# A finished job kept live input that it had used

Found by the simulator (K66).

- **How it showed:** A job finished, and its journal stayed until `rm`.
- **Cause:** Only the leader's memory knew which sources had been read to their end. A new leader, or a job that was stopped and resumed, forgot it.
- **Fix:** That is now logged.
- **Test:** The simulator no longer excuses a change of leader or a resumed job once the news is logged. With the logged news ignored, 3 of its first 8,000 seeds failed, among them 211; with it, none.
- **Still open:** A worker that dies just as the last sinks end can take the news along. That costs space, and no data, and the simulator still excuses it.
