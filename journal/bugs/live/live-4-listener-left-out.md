# Frames of a listener that was left out became gaps

Found by an independent tester (a model). Two listeners were down for 10 s. The third wrote every frame, but had been held up before, or came back 2 s after them.

**Cause.** Only the next holders were asked what they had heard.

**Fix.** Before any gap, the owner asks every listener of the map and the holders that were just replaced, and joins their drafts too.

**Test.** `the_only_listener_that_heard_is_waited_for` in `crates/journal/src/sim/drills.rs`. The simulation's check now counts every listener's drafts, and catches an owner that asks only the holders.
