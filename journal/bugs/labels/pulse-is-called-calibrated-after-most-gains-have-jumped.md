# A pulse is called calibrated after most gains have jumped

**Found by:** a tester (a model), who tried that fix. It is right at 354aa458.

**How it showed:** Seven antennas of twelve jumped in phase for good. A bright pulse came through a lobe 25 degrees from the beam, in an integration with no weight. `candidates.csv` has `calibrated` 1.

**Promise:** It is 1 only "if a bright one took that weight and the same gains then had it again" (`docs/products.md`).

**Cause:** `Manifest.calibrates_beams` asks for three antennas, since it takes those with no weight to be out of the beams. One that has just jumped stays in them for two integrations. So the five sound antennas' weight in the next integration bears the pulse out. `is_steady` also asks for only three.
A faint pulse after a jump of half the array has 1 for the same reason, from its own integration's weights.

**Test:** `labels/pulse_is_called_calibrated_after_most_gains_have_jumped`.

**Fix:** Both need three quarters of the inputs that were in the beams. In a channel that nothing checked, an absent input counts as one of those, so a pulse there may have 0 needlessly.

**Cost** (by reading, not timed). Fewer pulses are called calibrated, sound ones among them. The products also read the beams' weights.
