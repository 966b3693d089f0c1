# `stop` dropped live input that went round a loop again

Found by an independent tester (a model). 665b144 has it too.

- **How it showed:** A gather lets live tokens and feedback in, and a switch with a paced control sends each round again or out. After `stop`, 1 of 6 tokens was saved, with exit 0 and no event.
- **Cause:** The end of the input was followed once round a loop, by positions. Nothing says which tokens in the feedback channel are live.
- **Fix:** All of a loop's tokens count (`laps.rs`). Its entry has passed the input's end only once two surveys find it waiting on empty queues all the way round.
  The entry is given up on like a join, with the "passed over" event, but each new low of the loop's backlog renews the patience. Lows are finite, so the wait ends.
- **Wrong guess:** It was first left open, as positions cannot tell this loop from a delay line that never drains. The kinds can: a loop of forks, maps and zips lets no token leave it, and keeps the old rule.
- **Cost:** A loop that could drain but doesn't delays a stop by 5 s or more, and gets the event even if its live tokens have left. A drained loop that deadlocks without a stop now does so with one, so `stop` exits 3 where it exited 0.
- **Limit:** Tokens that go round for over 5 s while none leaves are still dropped, with the event. Nothing tells them from tokens that never leave, and waiting for those would hang `stop`.
- **Tests:** `tests/bugs/core/stop_drops_live_input_on_its_second_lap.py`, and `stop_waits_for_a_loop_to_drain.py` beside it, for a drain that outlasts the patience, a zip behind the loop, and a loop that never drains.
