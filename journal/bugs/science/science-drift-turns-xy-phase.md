# One antenna's drift turned the others' X-Y phase

**Found by** an independent tester (a model), in the fix for [the X-Y phase](science-4-xy-phase.md).

**How it showed.** A drift of 180 degrees in one of six antennas turned the others' XY by 26, where the last release gave at most 11.

**Cause.** Each fit held the mean of the antennas' moves. A slow drift is no outlier in any one fit, so a sixth of it added up.

**Fix.** `cross_phase.rs` compares each antenna's X-Y phase with the one that it first had, and holds the mean of those that agree. One that has moved by four standard errors starts
again from where it is, so drifts and jumps are one case, and antennas may jump in turn. A plain median was not used: it has one antenna's noise.

**Test.** `antennas_that_drift_or_jump_in_turn_leave_the_others_phase_between_the_polarisations`, `tests/bugs/science/drifting_antenna_turns_the_xy_phase.py`.

**Cost.** Until it stands out, a drifting antenna still turns the phase by up to four standard errors over the number of antennas. A drift that most antennas share cannot be seen.
