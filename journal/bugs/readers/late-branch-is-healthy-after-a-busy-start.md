# A late branch is `healthy` after a busy start

- **Found by:** A tester (a model), while reading how a backlog becomes seconds.
- **How it showed:** A branch had 20,000 quick tokens, and then four a second that took a second each. At 26 s late, and falling further behind, the job was `healthy`. So it is with 354aa458. With two quick tokens it is `falling behind`.
- **Promise:** A job whose "lag is over 10 s, and not falling" is `falling behind` (docs/watching.md).
- **Cause:** `Backlog::wait` (crates/protocol/src/usage.rs) takes the lesser of two measures, as if each could only overstate. `part` understates once a branch's rate has fallen: 100 tokens of 20,100 stand for 0.15 s.
- **Test:** `tests/bugs/readers/late_branch_is_healthy_after_a_busy_start.py`.
- **Fix:** A third measure bounds the wait from below: the time in which the waiting tokens came, at the writer's pace over the last lap or two, whichever is slower. Two laps alone failed, since the earlier still had the quick tokens.
