# A finished job kept live input that it had used

Found by the simulator (K66).

- **How it showed:** A job finished, and its journal stayed until `rm`.
- **Cause:** Only the leader's memory knew which sources had been read to their end. A new leader, or a job that was stopped and resumed, forgot it.
- **Fix:** That is now logged.
- **Test:** The simulator no longer excuses a change of leader or a resumed job once the news is logged. With the logged news ignored, 3 of its first 8,000 seeds failed, among them 211; with it, none.

## A source that had not ended

- **How it showed:** A source that was left without readers before its stream ended kept what was read after the last checkpoint. A worker that died just as the last sinks ended could take its news along.
- **Cause:** Only a source's end freed anything. Its own position would not do, since that counts tokens which nothing read. And the last survey was waited for only half a second, less than it takes to give a worker up.
- **Fix:** A survey tells how much each live source's reader has taken, which the shard now notes when it closes the queue. That is logged with the last sinks' endings, or earlier if the reader is over, and is freed at the end.
  The last survey is waited for until a silent worker has been given up, and the next run then tells.
- **Test:** `tests/bugs/leads/finished_job_keeps_used_input.py`, which also checks that unread input stays. The simulator's check in `check/input.rs` has no excuse for any fault.
- **Cost:** A live job whose worker is lost just as its last sink ends recovers before it finishes. One with a shard that hangs finishes after 9.5 s, not 0.5 s, and keeps what it read after its last checkpoint.
- **Nearby:** A checkpoint counted a channel's initial tokens as the source's, and so freed as many that were still unread. Read from the code; no test covers it.
