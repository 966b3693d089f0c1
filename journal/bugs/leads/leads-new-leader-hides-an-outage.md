# A new leader made a job that had long stood still look as if it ran

- **Found by:** A model, while it tightened [the history check](../testing/history-excuses.md).
- **How it showed:** All workers were killed for 12 s. The job was `paused`, and then `running` with no cause and no event for 3 s after the first was back.
- **Cause:** Only the want of a leader made it `paused`. The next leader waits 3 s for the run's workers, and logged that wait only after 4 s.
- **Fix:** It logs the wait as soon as the job has been without a leader, or its workers, for the 10 s after which `status` says so.
- **Test:** `tests/bugs/leads/new_leader_hides_a_long_outage.py`.
- **Cost:** One more `stall` event after such an outage.
- **What was left:** The job showed as `running` between the leader's first record and its next, and leaders that each died within 10 s of the last started the count again.
  Now `status` itself calls a job paused that no leader has taken up for 10 s, by the dates in the log. The test is `new_leaders_hide_no_outage`. A leader whose date is far ahead shows a job as paused until its second record.
