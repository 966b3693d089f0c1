# Frames waited only in memory for answers about the date

Found by a developer (a model), by reading (K16). Only the simulator has shown it.

- **How it showed:** A listener with one antenna and a wrong date was cut off before others could say which of the two was right. It restarted, and all that it had heard was a gap. Beyond about 2 s it had no room for them anyway.
- **Cause:** Until that answer it neither drafted nor wrote anything, since the antenna may be the wrong one.
- **Fix:** It writes each block as a version that no owner is told of, with the lead of that antenna's clock over its date and over its monotonic clock. Those become drafts once it believes a clock with either lead, to 30 ms.
- **Rejected:** Writing them as late frames are. Those become drafts at a crash, which here could save a wrong clock's samples.
- **Tests:** The drills `frames_that_wait_for_answers_about_the_date_outlast_a_restart` and `frames_of_a_wrong_clock_that_wait_for_answers_are_not_believed_after_a_restart`.
- **Cost:** Disks have one more kind of entry.
- **Left:** They stay untold if the machine both restarts and gets another date. After 12 s with no answer, owners that reach that listener no longer wait for it.
