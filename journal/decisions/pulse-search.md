# A pulse search that finds what is there

283c183 replaced the search, and with the [gains' quality](gain-solver.md#quality) it is the one commit that changes the seeded sky's saved bytes.

## The problem

The first search was built for the seeded sky, and found all 360 pulses of 120 seeds. On voltages made elsewhere it found 11 of 30 pulses of 2 ms.

- Its 48 trials were 39 ms of sweep apart. The seeded pulses are so bright that they survived that.
- It divided each channel by its own mean over a block. That hides every step from flags and gains, and also every pulse wider than 50 ms.
- One peak a block went to the sifter, and one candidate was open at a time, so a neighbour hid a pulse.
- Spectral kurtosis flagged a pulse of ten times an antenna's noise, in every channel.
- A dump of two blocks held 29 of 256 channels at a measure of 287.

## The transform

A pulse takes 1/256 of its sweep to cross one channel, so trials may spread as the sweep grows: 695 cover 1,122 values. Brute force would add 695 × 256 rows.
Groups of about 15 trials share the sums of 16 subbands, and then add 16 rows each, which is about seven times less. Deviations are integers, so the order of
summing cannot change a bit.

I did not build the full eight-level transform (FDMT). By counting, it adds about a third as many rows, but a streaming one keeps about 600,000 partial sums a
beam, where this keeps 160,000 inputs of 16 bits, and checkpoints pay for state. The sums are a quarter of the search's time, so there was little to gain.

| for each beam and block, CPU time by `perf` on a busy Zen 5 | before | after |
| --- | --- | --- |
| sums along sweeps | 0.29 ms, with the boxcars | 0.28 ms |
| boxcars | | 0.25 ms |
| baseline | in the assembler | 0.25 ms, before the band's level was added |
| verifier, with three pulses and nine echoes a minute | | 0.08 ms |

For 32 beams that is about 20 ms more a block, of some 4 s at full size. A beam's states come to about 1.5 MB, from 0.1 MB.

## The baseline

A pulse of 200 ms needs a baseline of about a second, and then steps matter: a step of 2% across the band for one block is 10 σ. A running median keeps steps, but
beside one it is the most extreme of the seven values on its side, 1.35 σ off in every channel at once.

| the median over 13 blocks, after levelling blocks by | result |
| --- | --- |
| the whole band | a false confirmed pulse of 16.5 σ when the first gains arrived. The beam's step was 70% at one end of the band and 20% at the other, and the error's checkerboard looked like a sweep |
| each subband | no false pulse, but 21 unconfirmed candidates in 18 minutes of seeded sky, most of 8 to 11 σ at steps |
| **the band, and then each subband** | 3 unconfirmed candidates in the same 18 minutes |

The completeness was much the same for all three. The price is six blocks of look-ahead. With two for the widest boxcar and one for the other beams, the usual verdict takes 28 blocks instead of 19,
so the dump queues are fuller between pulses. The longest is still 57. I thought of predicting the level from the antennas' weights, which needs no look-ahead, but that cannot know a
source in the beam or its side lobes.

## The verifier

A bright pulse gives hits at every trial that crosses it. Predicting those from geometry needs the pulse's true shape, so the verifier keeps the deviations, fits the strongest hit, erases it, and
measures the rest again. The same data answers whether an undispersed burst over some run of channels fits as well, so the old clip at 12 σ could go. It would have capped a bright pulse's
signal-to-noise ratio. Fitting also makes the grid's coarseness harmless: a hit needs only 0.7 of the threshold.

## Bright pulses and the RFI filter

In one channel of one antenna a pulse and a burst are the same. Letting flagged data into the beam when most antennas flag it would also let in every burst that reaches the whole array. So the filter looks across
channels instead, and clears a run whose bursts come later towards its low end. Pulses of 1, 10 and 30 times an antenna's noise now read 292, 2,779 and 8,323 σ in four antennas; the last two were lost. A pulse that
saturates the samples still loses those blocks, and one of 30 times the noise for 200 ms at a measure of 25 was lost altogether.

## The seeded sky

It must keep its work: a confirmed pulse every 20 s, two dumped blocks for each, and one verdict a minute that takes 6 s, from 4 antennas to 1,200.

- **A pulse is a dispersed impulse**, which is a falling tone and cheap to make. Its power is divided by the number of antennas, so a beam sees the same strength in any array.
  It is 16 deviations in each channel, and echoes have 0.6 of that. A first choice of 12 left out the uncalibrated phases and the sources' share of the noise, and put echoes near the threshold.
- **The long verdict comes from the sky, not from a flag.** One pulse a minute has nine echoes, 0.37 s apart. As ten pulses they would about double the saved bytes, so `echo_gap` is a setting, and the
  seeded sky's is 0.8 s, which survives one lost echo.
- Injected gain phases stay within 36°, so that the first two integrations' beams are nearly coherent. The solver does not rely on it.

In 18 seeds of 4, 8 and 14 antennas, all 54 pulses were found at 59 to 157 σ, every train and nothing else took 57 blocks, and nothing else was confirmed. One pulse, in 4 uncalibrated antennas, was
strongest in the wrong beam. [The manual](../../docs/observation.md#what-the-search-finds) has the figures for injected pulses.

## Pulses that saturate

Saturated blocks were zeroed at the antenna, so the brightest pulses vanished: one of 200 ms at a measure of 25 was found at 10 times an
antenna's noise and lost at 30, and one of 20 ms was lost at 1,000. Visibilities must not have those samples, and the beams need them.

They now carry a mark as far as the beamformer, in a value that calibration never gives, so that no channel is added to the corner turn. Giving
them all to the beams would let one overdriven antenna drown the rest. Asking for a sweep within the block, as for flagged channels, cannot work
where a wide pulse fills the block. Neither was built. The beams use them only where most antennas are saturated, and then there is little else to drown.

In one antenna, 54 pulses of 2 to 200 ms, with measures of 20 to 280 and 10 to 10,000 times the noise, are now each found once, and none of 18 undispersed
bursts as bright is confirmed. Past 100 to 1,000 times the noise, the widest ones' signal-to-noise ratio falls again, to no less than 10,000. The seeded sky's
bytes are the same.
