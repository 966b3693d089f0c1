# An antenna on a slow route shut a timely one out

- **Found by:** An independent tester (a model).
- **How it showed:** With `--lateness 2` and a route of 1.2 s, the timely neighbour missed a second, and was zeros for the rest of the night.
- **Cause:** The slow antenna set the time during the silence. The other was then ahead of it, and never had more voices.
- **Fix:** An antenna that is ahead of the believed time but not of the date joins that time, if that is within the lateness. It must be near the date, or other workers must confirm the date. One that has leapt out of the believed time never joins.
- **Rejected:** Letting the timely one take the time over: two slow ones would take it back, again and again.
- **Test:** `holders/slow_route_shuts_out_a_timely_antenna`, `antennas_on_a_slow_route_do_not_shut_a_timely_one_out`, and for the opposite mistake `a_wrong_clock_is_not_taken_for_a_quicker_route`.
- **Cost:** With a long lateness, an antenna whose clock is ahead from the start is believed if the machine's date is as far ahead. That [looks just like](live-clocks-that-look-alike.md) a slow route for the others.
