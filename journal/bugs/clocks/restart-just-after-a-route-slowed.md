# A restart just after a route had slowed shut the antenna out

Found by a tester (a model), and listed as K6.

**Cause.** A slower route was noted on the disk only once it had lasted for the lateness, and only as a block was over, which its late frames held up.

**Fix.** Half a second of late frames is noted, with each block of the antennas' time (`Late::slowing_lead`).

**Test.** `known/restart_just_after_a_route_slows_shuts_the_antenna_out`. It costs nothing.

**Also,** a delay that was stated later did not shut a slow clock out, since the old pace still counted as timely. A new statement now forgets that: `a_delay_that_is_stated_later_shows_a_clock_to_be_slow`.
