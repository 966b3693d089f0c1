# After a recorded stop, `feed` acknowledged input that was deleted unread

Found by an independent tester (a model).

- **How it showed:** A lockstep job was stopped with no worker up. `feed` then acknowledged 16 MB and exited 0; the job read 8 kB.
- **Cause:** `feed` learnt of a stop only from the end of its stream, and nobody ends streams until a leader has chosen the position.
- **Fix:** `feed` reads the job's log before each commit, and in lockstep again before each acknowledgement. It writes and acknowledges only up to the stop's position, or the least that this can be.
- **Test:** `after_a_recorded_stop_only_what_will_be_read_is_acknowledged`; `tests/bugs/leads/feed_after_a_recorded_stop_is_dropped.py`.
- **Cost:** One more read of the log for each batch, and two in lockstep.
