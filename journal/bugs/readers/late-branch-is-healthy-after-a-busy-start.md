# A late branch is `healthy` after a busy start

- **Found by:** A tester (a model), while reading how a backlog becomes seconds.
- **How it showed:** A branch had 20,000 quick tokens, and then four a second that took a second each. At 26 s late, and falling further behind, the job was `healthy`. So it is with 354aa458. With two quick tokens it is `falling behind`.
- **Promise:** A job whose "lag is over 10 s, and not falling" is `falling behind` (docs/watching.md).
- **Cause:** `Backlog::wait` (crates/protocol/src/usage.rs) takes the lesser of two measures, as if each could only overstate. `part` understates once a branch's rate has fallen: 100 tokens of 20,100 stand for 0.15 s.
- **Test:** `tests/bugs/readers/late_branch_is_healthy_after_a_busy_start.py`.
- **Fix:** A third measure bounds the wait from below: the oldest token's age, from a few marks of how far the writer had got when.
- **What failed:** The writer's pace over the reader's last lap or two. A lap that began among the quick tokens lasted until the job was far behind.
- **Cost** (by reading, not timed): A few marks for each queue that has a backlog, looked at once a second. Workers' reports gain a number for each backlog, within protocol 12.
