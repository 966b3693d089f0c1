# A finished job kept live input that it had used

Found by the simulator (K66).

- **How it showed:** A job finished, and its journal stayed until `rm`.
- **Cause:** Only the leader's memory knew which sources had been read to their end. A new leader, or a job that was stopped and resumed, forgot it.
- **Fix:** That is now logged.
- **Test:** The simulator no longer excuses a change of leader or a resumed job once the news is logged. With the logged news ignored, 3 of its first 8,000 seeds failed, among them 211; with it, none.
- **Still open:** A worker that dies just as the last sinks end can take the news along. That costs space, and no data, and the simulator still excuses it.
- **Also open:** A source that is left without readers before its stream ends keeps what was read after the last checkpoint (`tests/bugs/leads/finished_job_keeps_used_input.py`).
  Freeing up to the source's own position would delete tokens that nothing read. The last survey would have to report how many its reader took, which a queue forgets when it is closed. That has not been built.
