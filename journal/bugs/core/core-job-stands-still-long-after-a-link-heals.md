# A job stood still for 6 s after a cut had healed

Found by the history test in CI, as `growth_is_prompt` after a flapping link. The release at 665b144 does it too.

- **How it showed:** Every job that spanned two certain workers had "recovered", stood still for 6 s, and went on at the same instant. The leader heard both workers. The growths themselves took 10 ms.
- **Cause:** TCP doubles its pause after each lost packet. The connection between the two outlives runs, and has 16 s of patience. Each resend had fallen into a cut, and the next was 6.5 s away.
- **Fix:** These connections limit the pause to 1 s, with `TCP_RTO_MAX_MS`.
- **Test:** `tests/bugs/core/job_stands_still_long_after_a_link_heals.py`: 6.3 s before, and 0.2 s after.
- **Limit:** Linux before 6.15 lacks the option, and is as before. A fresh connection for each run would help there after a restart, but not when a run rides out the cut.
- **Cost:** A path whose round trip is over a second gets needless resends.
