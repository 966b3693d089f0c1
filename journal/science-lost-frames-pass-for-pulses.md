# Lost frames were confirmed as dispersed pulses

**Found by** an independent tester (a model). 665b144 has it too.

**How it showed.** Six antennas each lost a frame in 6% of their blocks, under one steady calibrator. In 21 s, five pulses were confirmed and dumped, in a sky that had none.

**Cause.** A beam that lacks an antenna has other fringes. The baseline took out one factor for the band, and followed only a subband's dips, so it left whole blocks high in parts of the band.
Two such patches on a slant fitted a sweep better than any one undispersed burst.

**Fix.** A block that is a step under the band's usual level keeps its own level in every subband. `baseline` has version 2, and `baseline@1` stands in for the old one.

**Test.** `science/lost_frames_are_confirmed_as_pulses`. Six more nights, with up to 12% of blocks lost, confirmed none of their 31 candidates.

**Also tried.** Leaving such blocks out of the others' baselines, and giving them their own mean in every channel. Neither changed the script's counts.

**Cost.** A pulse loses its mean over such a block. Of 15 pulses amid those losses, the same 12 were found as before, with up to 18% less of their signal-to-noise ratios, the most for one of two blocks.

**Limits.** The search is still not told which blocks lack antennas, and knows them only by a step of 1.5%. A smaller one, as in an array of over about 60, and a whole block among mostly low ones, are treated as before. Neither was tried on its own.
