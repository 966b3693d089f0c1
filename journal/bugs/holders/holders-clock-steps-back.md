# A clock that stepped back was saved as good data

Found by an independent tester (a model). Where listeners heard at most four antennas and one's clock stepped back by 1 or 2 s,
its later samples were saved at the wrong time.

**Cause.** The time is the lower quartile of the antennas' times, which among four is the lowest. It followed the antenna back, so its frames were never late.

**Fix.** An antenna that is over 0.9 s behind the median has no say in the time. Its frames are then late, as they already were among five antennas.

**Test.** `a_clock_that_steps_back_among_few_gives_gaps`, and `tests/bugs/holders/clock_that_steps_back_is_saved_as_good_data.py`.

**Not taken.** Refusing the antenna's frames outright, which could also refuse those of one with a slow route.

**Two antennas** have no majority, and the time still followed the one behind. But a step forward is never admitted, so the one behind is the one that stepped.
The upper median is now taken, and the test has two antennas too.

**With `--lateness 2`**, a step of a second was still saved, as an independent tester (a model) found: only lateness kept such frames out. An antenna that goes back over its own frames, and sends
no timely one for 50 ms, is now refused while it stays behind. `a_long_lateness_admits_a_slower_route_but_no_step_back` and
`tests/bugs/holders/clock_a_second_behind_is_saved_with_a_long_lateness.py` show it.

**Left.** Within the lateness, a step of under 0.9 s, or a clock that is behind from the start or after a silence, looks like a slow route.
