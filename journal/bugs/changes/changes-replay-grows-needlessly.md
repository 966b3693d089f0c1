# A replay grew a stated capacity needlessly (half open)

- **Found by:** A tester (a model), who read the simulator's check of such growths.
- **How it showed:** A `grow` event in a live replay that only waited for its journal, or one to a larger capacity than the queue had ever had.
- **Cause:** A live source that waits for a read of its journal looked like one that waits for input. And a growth is three times what the replay has gained so far.
- **Fix:** A source has caught up only once a read has found fewer tokens than it asked for. Until then its reads do not wait for input, so an empty journal shows at once.
- **Tests:** `no_queue_grows_while_a_replay_only_waits_for_its_journal`, and `check/regrowth.rs` on every seed.
- **Cost:** One more read for each live source in each run.

## Still open

**The step can pass the room that the queue had,** as in 8 of 20 such growths in 5,000 seeds. `a_replay_gets_no_more_room_than_its_queue_had` is an expected failure. No byte changes. These fixes were weighed, and none was built:

| option | why not |
| --- | --- |
| one token at a time | Exact, but each takes a chase and an event, and a backlog can have millions |
| an eighth of the gain, as for slack | It still passes the room, with ten times the events |
| each channel's largest capacity in the log | The only exact and quick way. It changes the log's format and the plans, and needs a rule for a growth that died with its worker |

**A fed journal also gives a short read** where a page of its index ends, or after many small pieces. That passes for its end. Measuring the journal would be exact, but that call fails while a holder is down, which is when jobs replay.
