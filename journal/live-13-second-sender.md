# After a restart, the second of two senders was saved

Found by an independent tester (a model). The restarted owner saw both begin together, and took the lower address.

**Cause.** Its whole draft won over those of the two listeners that knew better.

**Fix.** A listener says whether it saw which sender began first, or guessed. A guess counts only if nobody saw. Otherwise the draft that most listeners have wins.

**Test.** `tests/bugs/live/second_sender_wins_after_a_restart.py`.

**Wrong guess.** A majority alone still saved 0.3 s of the second sender, in rounds in which the others' drafts were not final yet.

**Left.** Once all listeners have restarted, the lower address is kept. The event names both.
