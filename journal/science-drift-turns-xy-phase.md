# One antenna's drift turns the others' X-Y phase (not fixed)

**Found by** an independent tester (a model): a drift of 180 degrees in one of six antennas turns the others' XY by 26, where the last release gave at most 11.
The likely cause is that `Estimates::take_in` holds the mean of the antennas' moves; a median of their total turns should not follow one.
The manual no longer says that the phase stays the same. `tests/bugs/science/drifting_antenna_turns_the_xy_phase.py` shows it.
