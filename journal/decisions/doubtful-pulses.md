# A pulse must show within its blocks

**Problem.** When a small array loses frames, its beams step from block to block, and the search confirmed such steps as wide pulses, with ratios up to 68.

**Rule.** Measure each pulse again with every channel's mean in each block taken out. Under 5 it is doubtful, and is still dumped.

**Options** (the losers were reasoned, not built). The plain form works on saved beams. But the verifier sets events that it has found to zero, and a
half-erased step then has an edge within a block. So zeros are left out, and each block gives its own variance, which also covers flagged channels.
A new field in `Boxcar` would have broken users' stages, so a doubtful pulse has an empty range of channels, as interference has no sweep.

**Measured.** Three lossy nights confirm nothing. Of 194 pulses found among 300 injected, one is doubtful: 197 ms wide, with a ratio of 10.3.
Every pulse of the seeded nights that were run is confirmed.

**Cost** (reckoned). Only a pulse's edges count, so one of `n` blocks needs about `9 sqrt(n)`. That matters in a wide band, whose blocks are short.
