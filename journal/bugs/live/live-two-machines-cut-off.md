# A live job fell 10 s behind when two machines were cut off

- **Found by:** [A rehearsal](../../decisions/live-nights.md#rehearsals-with-faults) (K65). No sample was lost.
- **How it showed:** The job was paused again after new holders had taken over. Pausing two of eight workers held a job still for 9 s; in the holders' simulation it was 15 s, though the new epoch began after 7.
- **Cause:** A reader asked every holder that it knew of in turn, 3 s for each silent one, before it read the log again. It then began with the one that had last helped it, which was silent.
- **Fix:** It looks for a new epoch after each failure, and forgets a helper that has failed. The simulation's job now falls 9 to 10 s behind.
- **Test:** `a_reader_follows_the_holders_that_replace_two_silent_ones` in `crates/journal/src/sim/drills.rs`.
- **Cost:** One more read of the station's log for each holder that fails a reader.
- **What stays:** The 7 s are by design: 3 s of silence, and [3 s more](../../../crates/journal/src/holder/mod.rs) for a side that lacks most listeners. That this was the cause in that rehearsal is likely, but was not shown.
