# Frames that only an absent listener heard became gaps

Found by an independent tester (a model), and left by the [fix for cut-off racks](holders-1-cut-off-rack.md). While a listener was cut off, paused or restarting,
what the other two missed was sealed as a gap at once.

**Cause.** A listener that did not answer was taken for dead, unless the antenna fell silent with it.

**Fix.** No gap is sealed while an absent listener shows life. One that no owner has asked for 1.5 s counts up a log of its own in the store, twice a second.
One that is paused or starting cannot, but its machine takes connections. It is lost after 4 s of neither, and never while the store is down.

**Test.** `frames_that_only_a_cut_off_or_paused_listener_hears_wait_for_it`, `frames_that_only_a_restarting_listener_has_wait_for_it` and
`a_listener_that_dies_behind_a_cut_is_not_waited_for` in `crates/journal/src/sim/drills.rs`; `tests/bugs/holders/frames_of_an_absent_listener_become_gaps.py`.

**The simulation** excused the drafts of any machine to which one call had failed. It now excuses only one that was down, or cut off from the log, for 3.5 s on end.
Its job has 15 s to catch up, not 120, and one try at a read, not 20. The operator gives up only after those 15 s, and only for faults that the docs name.
A pinned seed that no longer reached its bug is now the drill `a_tail_that_vanishes_is_decided_again`, which fails with that bug planted.

**Cost.** A job pauses for as long as a listener is cut off or paused, from the first frame that the other two lack; with a dead antenna that is at once.
A listener's death costs such a job 4 s more.

**Rejected.** Waiting for every listener until the operator gives it up: one dead machine would stop an unattended night at the next lost packet, until the disks were full.
Setting each hole aside as a stretch in doubt: that takes an epoch for each lost packet.

**Left, and no fix is possible.** Take a frame that two listeners miss, while the third gives no sign to them or the store. In one run it is dead for good; in another it is only cut off, and has the frame. Until it returns, the others
see the same in both, and so act alike. In the first the job must save again within 15 s, which needs the block released with a gap. So it is in the second, and a released block never changes, since the job has saved output from it.
Using the frame after the return would give a replay, or a later job, other bytes. So it is with the last moments of a listener that stays down for over 4 s. The gap has its event, and the frame stays on that disk until its room is needed.
`frames_of_a_listener_that_shows_no_life_are_kept` is expected to fail.

**A second reader (a model) agrees.** The other two and the store get the same messages in both runs, so a longer wait only moves the limit. Filling the frame in later would change a released block, and waiting for the operator would stop a night at one dead machine.
