# A silence made a restarted listener seem to have run for longer

**Found.** Seed 1312 of the holders' simulation, where a wait for a destroyed listener ended by itself. [The check was blamed at first](full-disks-drop-slower-than-the-sky.md#seed-1312).
A drill then showed the loss itself: 30 frames of each antenna, 0.6 s, became gaps though the absent listener came back with them.

**Cause.** A hole waits for an absent listener if no other was running. Each told its start as `over` less its uptime. But `over` is not the present. It lags by the lateness
for a silent antenna, and by 2 s more if all are silent. So a silence at any time during the wait moved the start back, by 4 s with a lateness of 2 s.

**Fix.** With `over`, a listener tells where the antennas' clocks are, which run on in a silence. The start is the latest that has followed from that, since a delay between
reading the two clocks only makes it earlier. It is taken anew if the listener's time goes back, or is learned again. No message changes.

| option | why not |
| --- | --- |
| Use the date, if that is up to 10 s ahead of `over` | It passed the seed. By reading, it still slips with a date that is behind or far ahead, or with a lateness of over 8 s |
| Keep the latest start that followed from `over` | Not built. It is too early for an antenna that has been silent since the restart |
| Take the start once | Not built. A first time that is wrong would stay for good |

**Cost.** The block in which a listener started now nearly always counts as one that it missed. Before, that depended on the moment of the question.

**A slow date.** A listener that had heard no antenna since its start had only its date to go by. If that was slow, it seemed to have been running, and a stretch that only a lost listener had heard became a gap.
It now tells its uptime too, and the owner counts that back from the others' time. The drill is `a_restarted_listener_with_a_slow_date_does_not_pass_for_one_that_was_running`.

**Tests.** `a_later_silence_does_not_end_the_wait_for_the_only_listener_that_was_running` and `a_listener_tells_the_same_start_whatever_it_has_heard_since` both fail without the fix.

**Sweep.** Of 1,246 fresh seeds after the fix, one failed: 500718, as `Stuck`. Its job waited for a destroyed listener until the holders gave that up, since their disks were full.
That was 5 s before the check's limit, so the check found the job still catching up, at a block that needs no operator. It had caught up 2.5 s later, and then passed every other check.
The check is left as it is, since it was this strictness that found the loss.
