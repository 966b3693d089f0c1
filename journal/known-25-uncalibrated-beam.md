# A pulse in uncalibrated data named the wrong beam

**Found by** a review of the known limits (by a model).

**How it showed.** A pulse in four uncalibrated antennas was strongest in another beam than its own.

**Cause.** Beams are searched before any gain is solved, when their directions mean little.

**Fix.** `candidates.csv` has a column `calibrated`, from `Observation.were_calibrated`. Not searching would lose real pulses and their dumps, from which the direction can be found.

**Test.** `test_a_candidate_in_uncalibrated_beams_is_marked`.

**Not done.** The records of the `candidates` sink have no such mark.
