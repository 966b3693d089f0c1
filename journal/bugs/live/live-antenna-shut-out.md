# An antenna that caught up was shut out for good

- **Found by:** An independent tester (a model).
- **How it showed:** One antenna was 0.25 to 0.9 s behind, by its clock or by its route. Once that ended, every later frame was dropped as ahead.
- **Cause:** A known station was compared only with its own earlier frames, and one station's rival timeline never outvotes the others.
- **Fix:** A leap forward is admitted if it goes no further than another station, or ends at the date and within 0.9 s of another.
- **Test:** `antenna_that_is_set_right_is_shut_out_for_good.py` and `quicker_route_loses_an_antenna.py` in `tests/bugs/live`; `a_clock_that_is_set_right_is_heard_again` and `a_change_of_route_within_the_lateness_costs_nothing`.
- **Cost:** A clock that jumps forward by no more than its own route's extra delay is believed, where 665b144 made a gap (`tests/bugs/holders/clock_that_jumps_by_its_routes_delay_is_saved.py`, open).
- **Left:** A station that leaps ahead of all others, on a machine with a wrong date, looks just like one whose clock has jumped, and is a gap.
