# Lost frames were confirmed as dispersed pulses

**Found by** an independent tester (a model). 665b144 has it too.

**How it showed.** Six antennas each lost a frame in 6% of their blocks, under one steady calibrator. In 21 s, five pulses were confirmed and dumped, in a sky that had none.

**Cause.** A beam that lacks an antenna has other fringes. The baseline took out one factor for the band, and followed only a subband's dips, so it left whole blocks high in parts of the band.
Two such patches on a slant fitted a sweep better than any one undispersed burst.

**Still open.** `science/lost_frames_are_confirmed_as_pulses` is expected to fail.

**Tried and undone** (35debaad). A block that was a step under the band's usual level kept its own level in every subband. That passed the script, and six more nights confirmed none of their 31 candidates.
But it [subtracted real pulses](science-wide-pulse-vanishes-in-a-gap.md), which is worse, and no narrower rule that was tried avoided both.

**Also tried.** Leaving such blocks out of the others' baselines, and giving them their own mean in every channel. Neither changed the script's counts.

**Left to try.** The search is not told which antennas a block lacks. If it were, it could take a block's baseline from those that lack the same ones, and distrust a candidate that rests on blocks with no such peers.
