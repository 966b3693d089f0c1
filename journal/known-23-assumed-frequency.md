# VDIF at 2.5 MS/s was taken to be at 150 MHz

**Found by** a review of the known limits (by a model).

**How it showed.** Another recorder's files at that rate were saved with the seeded band's frequencies.

**Cause.** VDIF states no frequency, and only another rate was taken as a sign of another instrument.

**Fix.** A dated VDIF file that kahn did not write is refused until the centre frequency is given.

**Test.** `a_seconds_last_frame_changes_no_rate_and_no_frequency_is_assumed`.

**Not done.** Live antennas at 2.5 MS/s keep the default, which is the band of the array that kahn is for. `ut1_offset` still defaults to 0, and refraction is left out.
