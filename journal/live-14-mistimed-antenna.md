# An antenna that was a second off was saved as good data

Found by an independent tester (a model). One of its listeners heard no other antenna, and so believed it.

**Cause.** One whole draft decided a block.

**Fix.** Listeners say which blocks' frames they refused for their time. A draft is dropped if more listeners refused it than have it.

**Test.** `a_listener_that_hears_no_other_antenna_is_outvoted_on_a_wrong_clock` in `crates/journal/src/sim/drills.rs`.

**Left.** If half of its listeners or more hear no other antenna, a clock within 2 s of the date is still believed.
