# Faint wide pulses are missed while frames are lost (open)

**Found by:** the developers, as a cost of [subtracting steps](../../decisions/steps-are-subtracted.md).

**How it shows:** Eight antennas each lose a frame in a tenth of their blocks. Three of five pulses of 200 ms, which read 9 to 11 with no loss, are not dumped.

**Cause:** Each block takes its own level, and with it much of a wide pulse.

**Tried:**

- A threshold of 6, as for a doubtful dump. It still missed one of the five, and by estimate noise would pass it every few seconds in each beam.
- Dividing the saved beam by the antennas present, in NumPy, with one level for the night. Under an empty sky the pulses read 7 to 9, with noise of 1.8. With a source of 0.3 in a side lobe the noise was 30, since its power depends on which antennas are missing.

**Test:** `science/faint_wide_pulses_are_missed_while_frames_are_lost` is expected to fail.
