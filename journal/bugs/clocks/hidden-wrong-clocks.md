# A wrong clock that no break showed was saved all night

Listed as K28 and K29. Random nights under a sky also showed one in 200 with a step forward that was saved: it came as a lag began, and brought the delay back to its usual one.

**Causes.** The sky was asked only after a break, and never about frames with the usual delay.

**Fix.** [An audit](../../decisions/an-audit-finds-hidden-clocks.md) finds such clocks within seconds. A delay counts as usual only if the last frame before the break had it too.

**Tests.** `a_wrong_clock_that_no_break_shows_is_found_within_seconds`, `two_wrong_clocks_do_not_shut_three_right_ones_out`, `an_antenna_that_stops_hearing_the_sky_loses_nothing`, `a_step_that_undoes_a_new_lag_is_not_saved`, and `known/sky_shows_a_clock_that_is_wrong_when_first_heard`.

**Left.** `a_wrong_clock_that_no_break_shows_is_never_saved` is an expected failure. So are 11 of 2,000 random nights, of which one saves wrong frames.

**Cost** (by reading, not timed). Each listener's audit takes about a hundredth of a core, and a search up to 13 MB and 0.1 s of one.
