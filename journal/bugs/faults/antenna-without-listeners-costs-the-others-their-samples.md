# The wait for an antenna with no listener never ends, and costs all others their samples

Found by a tester (a model).

**How it showed.** Each antenna has two listeners, and both of one antenna's are killed. Three other workers hold it from then on, but release nothing.
The job waits until the disks are full. After that every frame of every other antenna is zeros, for as long as the two stay away. `give-up` exits 0 and changes nothing. Pausing the two does the same.

**Promise.** "The wait ends by itself, with a `gap` event, just before it would cost newer samples" (`docs/live.md`). "With `--listeners 2`, two lost machines can make a gap" (`docs/nights.md`).

**Cause** (read). None of the new holders listens to that antenna, so `Hearing::over` has no time for it. `borrow_time` lends one only to a machine that hears no antenna at all.
With `over` at 0, `Owner::round` ends as `Open`, and never as `Awaits`, which alone names the listener and calls `give_up_if_due`.
By reading, three listeners are no safer once one has been replaced and the other two are lost.

**Fix.** While no listener of a station answers, the owner takes the time of its own other stations, never beyond its date. The wait then has a cause and a deadline.

**Test.** `faults/antenna_without_listeners_costs_the_others_their_samples`.
