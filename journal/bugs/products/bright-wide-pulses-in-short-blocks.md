# With 64 channels, bright wide pulses were flagged and not dumped

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** 7 of 8 pulses of 0.1 to 0.2 s, with 11 to 25 times the noise's power, were logged as interference.

**Cause:** The RFI filter looked for a sweep within one block. That is 26 ms here, so most of a pulse's channels were evenly loud.

**Fix:** The filter remembers when each loud channel's loudness began, and clears a run whose onsets of the last 0.25 s lie on a falling line. The line must explain nine tenths of their variance, since two bursts in neighbouring bands reach three quarters.
Keeping a run cleared while it continues one that was would not do (reckoned): above a measure of about 55, under five channels begin in a block, so no first block is cleared.
The state gained a third variant, so the two that 36bdd967 stored read as they did.

**Test:** `tests/bugs/products/bright_wide_pulses_are_not_dumped_with_64_channels.py`, and `a_pulse_of_several_blocks_is_cleared_and_bursts_as_long_are_not`. The NumPy model of the filter has the new rule.

**Cost:** At first an unfinished job of 36bdd967 [failed its replay](upgraded-night-does-not-resume.md) after such a pulse.
