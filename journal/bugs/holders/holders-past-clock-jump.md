# A past clock jump outvoted right frames

Found by an independent tester (a model). A clock was 5 s ahead for a second. When that time came, only one listener got the packets, and they became zeros.
The fix in [live-14](../live/live-14-mistimed-antenna.md) brought this in.

**Cause.** A listener's refusal of blocks never expired, so it counted against drafts that were made later, at the right time.

**Fix.** A listener forgets a refusal when it drafts the antenna at the right time again, if the jump lasted under half its width. No running listener believes so brief a jump.

**Test.** `only_a_brief_jump_that_is_over_is_forgotten`, and `tests/bugs/holders/past_clock_jump_outvotes_right_frames.py`.

**Not taken.** Forgetting every refusal when its time comes: that is just when a wrong clock's drafts must be outvoted.

**Longer jumps** still outvoted right frames. Listeners now say how long ago they refused frames, and made each draft. A refusal counts only against a draft of the same moment.
`a_long_jump_does_not_outvote_the_right_frames_for_its_time` in `crates/journal/src/sim/drills.rs` shows it.

**Left** (from reading). A listener knows that only of its last 256 drafts. One that starts within a brief jump and hears no other antenna may believe it, and its drafts
then stand if the others miss those seconds.
