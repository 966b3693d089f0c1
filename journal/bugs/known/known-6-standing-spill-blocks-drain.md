# A standing backlog on disk held a `drain` without end

Found by an independent tester (a model).

- **How it showed:** It had not ended after 75 s, and no cause was given.
- **Cause:** A drain waits for a checkpoint, and none saves spilled tokens.
- **Fix:** After 15 s the job replays from its last checkpoint on the other workers, and logs why. A mend that cannot come to a stand now exits 2, as documented.
- **Test:** `tests/bugs/known/standing_spill_blocks_drain_and_mend.py`.
- **Cost:** That replay may be long.
