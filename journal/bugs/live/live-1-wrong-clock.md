# One second of a wrong clock made every later night zeros

Found by an independent tester (a model). One antenna sent for 1 s with its clock a day ahead, while the others were off.

**Cause.** Listeners believed it and never went back, and the station's log recorded the whole day as a gap.

**Fix.** A silence that ends well after the workers' date is in doubt, and not released. Listeners go back when they hear the date's time, and the epochs of the wrong time are then dropped. A log that an earlier version left in that state is cured in the same way, with no command.

**Test.** `a_clock_that_was_a_day_ahead_costs_later_frames_nothing` in `crates/journal/src/sim/drills.rs`.

**Rejected.** Never believing a time that is ahead of the date: a wrong date would then lose the night.

**Left.** A clock that is under 10 s ahead, with no other antenna heard, can still make gaps of that many seconds.
