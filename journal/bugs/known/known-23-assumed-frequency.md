# VDIF at 2.5 MS/s was taken to be at 150 MHz

**Found by** a review of the known limits (by a model).

**How it showed.** Another recorder's files at that rate were saved with the seeded band's frequencies.

**Cause.** VDIF states no frequency, and only another rate was taken as a sign of another instrument.

**Fix.** A dated VDIF file that kahn did not write is refused until the centre frequency is given.

**Test.** `a_seconds_last_frame_changes_no_rate_and_no_frequency_is_assumed`.

**Live antennas** are refused likewise (`tests/bugs/science/live_band_is_assumed.py`). An array file that relied on the default needs one more line.

**UT1.** No formula gives it, a table would go out of date, and a refusal would stop arrays too small to notice. So if `ut1_offset` is missing, the manifest and UVH5 state the error, and `observe` warns where it
matters (`tests/bugs/science/unknown_ut1_is_not_stated.py`).

**Refraction** needs no term: in level layers `n sin(z)` is constant, so a level baseline's delay is that of the vacuum. Bending the directions would add an error. The Earth's curvature and uneven heights are still left out.
