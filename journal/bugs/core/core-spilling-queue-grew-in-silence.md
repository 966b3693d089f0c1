# A spilling queue passed its stated capacity with no event

**Found by:** the simulator, in a batch of fresh seeds (5012340, at the time).

**How it showed:** The capacity of a queue with a loan of the disk rose by 13 bytes, with no `grow` event.

**Cause:** Spilling had lowered its share of memory below its first one. Once memory was free it got that back, on top of its loan.

**Fix:** A queue gets its first share back only when it no longer spills.

**Test:** The simulator's check that no capacity grows in silence. That seed passes, and no drill pins the case.
