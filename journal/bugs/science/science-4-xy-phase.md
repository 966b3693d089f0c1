# The X-Y phase jumped when an antenna dropped out

**Found by** an independent tester (a model).

**How it showed.** A minute after one of eight antennas stopped, XY turned by 65 degrees on every baseline.

**Cause.** Each polarisation was turned by itself, to make the sum of its known gains real.

**Fix.** Both are turned by one angle. With only that, the noise of each match to the old gains added up, to as much as 17 degrees in a simulated night of
eight hours. So each polarisation's mean phase is also held exactly, which left about a degree at worst. If all of a channel's gains have been forgotten, new fits are turned to match the old gains.

**Test.** `the_phase_between_the_polarisations_outlasts_an_antenna`, `the_phase_between_the_polarisations_holds_through_a_night_of_drift`, `tests/bugs/science/xy_phase_jumps_when_an_antenna_dies.py`.

**Cost.** The phase is set by the antennas of a channel's first fit, so it may differ between channels. It has to be calibrated in each.
