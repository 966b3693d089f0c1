# After a break, right frames were lost and wrong ones saved

Found by testers (models), and listed as K2 to K7 and K26. A route that returned slower, a starved sender, or a clock that was set right made an antenna a gap, often all night. A step within a wandering lag was saved as good data.

**Cause.** Listeners judged a clock by when its packets came. Each of these has a twin with the same packets and the opposite truth.

**Fix.** [A fringe decides](../../decisions/the-sky-judges-clocks.md). With no fringe, a step that hid in a lag is doubted once its frames come before the date and the other antennas allow (`Route::limit`).

**Tests.** `assembler/tests/skies.rs`; `clock-rule/sky_tells_a_step_from_a_delay` and `known/step_within_a_wandering_lag_is_saved_all_night` in `tests/bugs`.

**Cost.** 2.2 MB of memory for each antenna at 2.5 MS/s. After a break, frames wait for 64 spectra or more, which is 31 ms, and at most for the lateness and 0.5 s.

**Left.** With no common signal, two of those scripts have [twins](../../../crates/journal/src/assembler/tests/twins.rs) with the same packets and samples, and remain expected failures.
So does the sender that falls behind across a drop. Its twin parts from it only when its lag is worked off, 6 s later, and a job cannot wait for that as long as a lag lasts.
Their frames are [kept, and can be accepted](../../decisions/undecided-frames-are-on-a-disk.md). Overloaded listeners had [faults of their own](overflow-let-a-refuted-clock-be-believed.md).
