# Bright pulses in a train were flagged as interference

**Found by** an independent tester (a model).

**How it showed.** Of 12 bright pulses 89 ms apart, 3 to 5 were found, and 93% of the data was flagged.

**Cause.** Flagged channels were cleared only if one line fitted all of their times.

**Fix.** A run is also cleared if each channel's bursts repeat those of a higher channel a little later. Cutting the run where its times jump back would not do, since one channel may hold several pulses.

**Test.** `a_train_of_pulses_is_cleared_and_one_of_bursts_or_rising_chirps_is_not`, `tests/bugs/science/bright_pulse_train_is_flagged_away.py`.

**Cost.** `rfi_filter` has version 3, and does more work in a block with many flagged channels. A pulse whose sweep is under two values still cannot be told from a burst.
