# The size of a packet

**The problem.** With three antennas in a packet, a block of the full array makes 102,400 tokens, at about 3 µs each. And every owner of a
packer writes to every channel's machine, so 400 owners make three times the writes of 134.

**The rule.** A packet has three inputs, unless `packet_inputs` is stated. The size is a parameter of the beamformer and the correlator.

**The rule that lost** (bd337e10) gave six from 800 inputs and nine from 1,200, as the model below advises. [On 400 machines](../measurements/lives-at-full-size.md), nine took 369 cores
where three took 415. But the slowest of 134 owners then set the pace, 260 floors were incomplete, and four of fourteen moves ended in a whole restart.
The model takes machines to be alike, and leaves kept tokens out.

## Which size

This is placement's model of a live night of 1,200 antennas, at 10 ns a byte (`radio/tests/observation/full_size.rs`), and no measurement.
A cell has the busiest machine's cores, and those over the mean.

| polarisations, machines | 3 | 6 | 8 | 9 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 385 | 1.42, 1.14 | 1.34, 1.16 | 1.31, 1.13 | **1.25, 1.07** | 1.36, 1.17 | 1.61, 1.39 |
| 1, 400 | 1.36, 1.13 | 1.28, 1.14 | 1.26, 1.12 | **1.24, 1.10** | 1.36, 1.21 | 1.61, 1.44 |
| 1, 500 | 1.18, 1.21 | **1.13, 1.20** | 1.14, 1.23 | 1.28, 1.39 | 1.39, 1.51 | 1.64, 1.79 |
| 1, 600 | 1.05, 1.27 | **0.91, 1.15** | 1.15, 1.48 | 1.27, 1.65 | 1.40, 1.81 | 1.64, 2.15 |
| 2, 400 | 2.46, 1.06 | 2.46, 1.06 | 2.47, 1.10 | 2.47, 1.10 | 2.47, 1.10 | 2.47, 1.10 |
| 2, 600 | 1.86, 1.14 | 1.83, 1.17 | 1.82, 1.17 | 1.82, 1.18 | 1.79, 1.17 | 1.66, 1.08 |

I had expected ten to win, since a station's small tokens would then stay on one machine. But its owner is the busiest by a tenth.

On one machine, nine [gained about 2%](../measurements/cpu.md) over three.

## What else had to change

- **Windows.** A writer's 32 MiB for all its ports were 21 packets of three for each channel, but only seven of nine, and a round has four.
  A port got at least 20 tokens, and [48 gained nothing](corner-turn-windows.md).
- **The map.** With fewer owners, the other machines listen to more: 15 antennas or so, where an eighth of 2 GiB holds 14 at `--lateness 2`.
  The map would have been refused, so it now keeps to each worker's room. Two polarisations need 19 on average, hence `--antenna-memory`.

## Not chosen

A size that follows the cluster would change the network, so a job could not go on with other workers. Without a spare, placement cannot relieve one of 400 that has a
packer of nine and a quarter of the speed, as no other has the room.
