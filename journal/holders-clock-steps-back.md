# A clock that stepped back was saved as good data

Found by an independent tester (a model). Where listeners heard at most four antennas and one's clock stepped back by 1 or 2 s,
its later samples were saved at the wrong time.

**Cause.** The time is the lower quartile of the antennas' times, which among four is the lowest. It followed the antenna back, so its frames were never late.

**Fix.** An antenna that is over 0.9 s behind the median has no say in the time. Its frames are then late, as they already were among five antennas.

**Test.** `a_clock_that_steps_back_among_few_gives_gaps`, and `tests/bugs/holders/clock_that_steps_back_is_saved_as_good_data.py`.

**Not taken.** Refusing the antenna's frames outright, which could also refuse those of one with a slow route.

**Left** (from reading). Two antennas have no majority, and the time follows the one behind. A step smaller than the allowed lateness looks like a slow route.
