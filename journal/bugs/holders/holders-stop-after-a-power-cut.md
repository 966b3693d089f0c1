# `stop` hung after a power cut with the antennas off

Found by an independent tester (a model). One holder returned 12 s late. The job then waited for listeners that were all back, and `give-up` did not help. df82f81 was right.

**Cause.** With no antenna heard, the next epoch began at the date. The stretch before it counted as acknowledged, and could not be sealed while no listener knew a time.

**Fix.** Last epochs that have only passed over a stretch, to a time that no listener has come to, are dropped once the end of the epoch before is proved.
A stretch in doubt with nothing released after it no longer counts as acknowledged.

**Test.** `tests/bugs/holders/stop_hangs_after_a_power_cut_with_antennas_off.py`, and `an_epoch_that_began_at_a_fast_date_goes_back_to_the_antennas` in `crates/journal/src/sim/drills.rs`.

**Rejected.** Sealing the stretch by the date: a fast date would zero the night.
