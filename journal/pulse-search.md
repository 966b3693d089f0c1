# A pulse search that works for any seed and any array

Every minute of any seed must hold a confirmed pulse and a verdict that takes the full 6 s, from 4 antennas to 1,200, before and
after calibration, and through storms.

## Choices

- **Each channel is divided by its own mean over the block.** Flags, storms and new gains all change a beam's level only between
  blocks, so none of them can look like a pulse, and the stage needs no state. A running baseline would have shown each as a step.
  The price is that boxcars wider than half a block see nothing, so the widest is 32 values.
- **A pulse is a dispersed impulse**, which is a falling tone and cheap to make. Its power is divided by the number of antennas, so
  a beam sees the same strength in any array, and one antenna's kurtosis never notices it.
- **The long verdict comes from the sky, not from a flag.** One pulse a minute has nine echoes, 0.37 s apart. A candidate closes
  after 0.84 s of quiet, so it survives one lost echo; the last echo comes early enough not to open a second candidate.
- **48 trials**, not 24: the worst mismatch smears a pulse over 12 values instead of 24.
- Injected gain phases stay within 36°, so that the first two integrations' beams are nearly coherent. The solver does not rely on it.

## Measured

The first strength was 12 deviations in each channel, with echoes at half of that. At 1,200 antennas, uncalibrated, six seeds gave
their pulses at 27 to 56 σ, and nothing else in 19 s each. I had expected 40 at worst: I had left out the phases, the sources' share of
the noise and the subtracted mean, which together take 40%. At 27 σ the echoes are near 13, and a storm with a source's sidelobe could
have put them under the threshold of 8. So the strength is now 16, with echoes at 0.6.

| with the final strength | result |
| --- | --- |
| 8 antennas, 4 beams, 60.4 s, 120 seeds | all 360 pulses found, at 27 to 137 σ, within 25 ms and one trial, in the right beam; no other candidate; every train, and nothing else, took 57 blocks |
| 1,200 antennas, 32 beams, uncalibrated, 14 s, two seeds with a train | found at 74 and 45 σ; both took 57 blocks |
