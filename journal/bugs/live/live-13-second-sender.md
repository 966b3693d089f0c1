# After a restart, the second of two senders was saved

Found by an independent tester (a model). The restarted owner saw both begin together, and took the lower address.

**Cause.** Its whole draft won over those of the two listeners that knew better.

**Fix.** A listener says whether it saw which sender began first, or guessed. A guess counts only if nobody saw. Otherwise the draft that most listeners have wins.

**Test.** `tests/bugs/live/second_sender_wins_after_a_restart.py`.

**Wrong guess.** A majority alone still saved 0.3 s of the second sender, in rounds in which the others' drafts were not final yet.

**Once all listeners had restarted**, the lower address was still kept. A listener now notes its sender on its disk every 10 s, and that one wins where two begin together.
`the_first_sender_is_kept_after_all_its_listeners_have_restarted` in `crates/journal/src/sim/drills.rs` shows it.

**Left.** Nothing tells two senders apart that first begin together. The lower address is kept, and the event names both.
