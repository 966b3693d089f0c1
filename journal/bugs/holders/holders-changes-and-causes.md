# Changes of holders did not back off, and a wait could hide its cause

Seen in the [live run of the whole array](../../measurements/real-machines.md#the-whole-array-live), and by reading.

**Cause.** Only a change that failed, or that repeated the last, waited. And a holder told a reader "not yet" whatever its owner waited for, so the job blamed a quiet antenna.

**Fix.** After five changes in 10 s, each further one waits 0.25 s longer, up to 2 s. A reader that is told "not yet" asks the owner why, and passes on a wait for a listener that has lasted 5 s.

**Test.** `changes_of_holders_back_off` (113 epochs in a minute without the fix) and `a_reader_is_told_which_listener_it_waits_for`, in `crates/journal/src/sim/drills.rs`.

**Not done.** The run of the whole array has not been repeated. Its 1,900 changes were under two for each antenna, which this would not have slowed.
Its restart was blamed on the store. From reading, that happens only if the worker's own puts go unanswered too, so the store probably was at fault, and nothing was changed.
