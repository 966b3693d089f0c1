# A baseline's level stops at steps

**Problem.** Four antennas, three of which had a gap in 40% of their blocks, found 0 of 6 pulses that read 104 σ with no loss.

**Cause.** A block's baseline was the median level of 13 blocks, or its own if that was lower. That assumes that most blocks are whole. Here the median block has three antennas, so a whole
one was a burst of 33%: 35 of 140 blocks read over 50 σ, and one 554. The verifier erases each such event with its wings, and the pulses with it.

**Rule.** The usual level comes only from the blocks between the steps on either side. A change is a step if it comes just at the blocks' edge: the band's median over 8 values
on each side jumps by more than noise (the existing 1.5%, scaled to that many values), and 2 values on each side already show most of the change. Without steps, no byte changes.

| option | result |
| --- | --- |
| both tests over 8 values (not committed; `EDGES = [8, 8]` gives it) | 6 of 6. But it lost a pulse of 50 σ that filled one block with a sweep of 10 values, which the old baseline found. It also dumped at a step in one frozen night |
| **8 values and 2** | 6 of 6, at 60 to 80 σ. That pulse is found, and that night is as it was |
| scale each beam for its missing antennas (reasoned only) | exact for noise, at any size of step. But it changes what saved beams mean, and cannot know a source in the beam |
| always the block's own level (reasoned only) | hides wide pulses with short sweeps |

I first guessed that no pulse changes half the band within 8 values. That holds for the seeded band only.

**Measured** in the NumPy model, on 100 blocks of noise in which all antennas but one have a gap in 40%:

| antennas | 4 | 8 | 16 | 24 | 48 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| blocks over 8 σ before, and the highest | 30, 264 | 37, 395 | 33, 238 | 43, 266 | 41, 183 | 42, 94 |
| after | 0, 2 | 0, 2 | 0, 3 | 0, 2 | 10, 26 | 4, 22 |

**Left.** Steps under 4% are lost in an edge's noise. With rises of 3% in 30% of the blocks, the old baseline and the first option each found 2 of 6 pulses of 15 σ, and this rule misses some too
(`test_faint_pulses_are_found_among_small_steps`). For those I would have the beamformers send the summed weight of the antennas that they used, for the baseline alone to divide by.
That guess was wrong: [they are subtracted](steps-are-subtracted.md).

**Cost** (reckoned). A pulse that fills most of the band between two close steps loses part of its strength. One whose sweep is under about 4 values, and which both starts and ends within a value
of blocks' edges, is taken for two steps: about one in 1,000 of those that are so wide and so little dispersed. The seeded band's shortest sweep is 75 values.
