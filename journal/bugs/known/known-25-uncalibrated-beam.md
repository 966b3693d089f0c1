# A pulse in uncalibrated data named the wrong beam

**Found by** a review of the known limits (by a model).

**How it showed.** A pulse in four uncalibrated antennas was strongest in another beam than its own.

**Cause.** Beams are searched before any gain is solved, when their directions mean little.

**Fix.** `candidates.csv` has a column `calibrated`, from `Observation.were_calibrated`. Not searching would lose real pulses and their dumps, from which the direction can be found.

**Test.** `test_a_candidate_in_uncalibrated_beams_is_marked`.

**Weights.** Uncalibrated data also kept weight 1 in the sinks, where phases were up to 180 degrees off. `weight_mask` (version 3) now gives it 0. Zeroing the visibilities, as for a jump, would lose
data that can be calibrated later, and a weight of 2 would pass for good in readers that multiply. So the new sinks `summed_S` hold what `weights_S` did, at 3 MB/s more at full size.
`tests/bugs/science/uncalibrated_data_keeps_its_weight.py` shows it. Tests of flagging in uncalibrated data now read `summed_S`, with the same limits.

**Not done.** The records of the `candidates` sink have no such mark.
