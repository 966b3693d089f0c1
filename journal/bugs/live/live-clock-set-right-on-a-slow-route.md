# A clock that was set right on a slow route was shut out for good

- **Found by:** An independent tester (a model).
- **How it showed:** An antenna with 0.15 s of delay was 0.2 s ahead for 3 s, and was zeros from then on. This came with the fix of [small steps back](live-jump-by-a-fraction.md), and was never released.
- **Cause:** Its return gave other samples for times that it had sent, and its route left it behind the others and the date. Refused frames never changed that verdict.
- **Fix:** A step back is measured from the lowest pace that the antenna has lately had, so undoing a step forward is none. And one that stays within the lateness for 10 s is believed.
- **Test:** `tests/bugs/holders/clock_set_right_on_a_slow_route_is_shut_out.py`, `a_clock_that_is_set_right_on_a_slow_route_is_heard_again` and `a_step_back_beyond_the_lateness_is_never_believed`.
- **Cost:** A clock that really steps back by less than the lateness, and by under 0.9 s, is saved at a wrong time after 10 s. It gives the same packets as one that is set right, and losing a good antenna is worse.
- **Left:** The lowest pace is forgotten at 0.1 s in 7 minutes. A clock that was ahead for longer, or from the start, loses those 10 s.
