# The shape of the observation's network

The workload fixes the stages and 14,000 to 16,000 processes, but not how they are cut. The cut decides how many large
tokens are reserved and copied, and how many small ones cross between workers. The aim was that everything but the kernels
costs under 0.7 ns for each antenna-sample.

## Choices

These were settled by counting, not by building both.

| question | chosen | rejected |
| --- | --- | --- |
| Who gets the corner turn's packets? | the beamformer, which hands the same tokens on to the correlator | a second channel from each packer (twice the 6 GB/s on the wire); a fork for each channel (a second 2.4 MB reservation) |
| How does the solver learn the weights? | the correlator notes which rows are all zero, 16 bytes for each antenna and integration | a corner turn of weights: 30,720 more tokens a block |
| How do gains get back to antennas? | one table process, then a `deal` in each station: 376 channels between workers | 256 × 120 channels of 80 bytes |
| How do beams leave channel order? | through 16 subbands: 768 tokens a block | directly: 8,192 tokens of 256 bytes |
| What orders the RFI log? | the general `merge`, on an event's first word | a kind of its own |
| Where is the format's version? | in one `manifest` sink | a header on each token, which would stop a sink being read as a plain array |

In the first search, [since replaced](pulse-search.md), a dedisperser writes a block's peak as soon as its own sweep has passed, and the peaks wait in queues for the slowest trial.
Holding them back to line up would have been a backlog kept in state.

The solver was expected to span firings. One solve of 720,600 baselines takes 10 ms, so it is one firing with no large state.

## Measured

One thread of an AMD EPYC with AVX-512, on a machine that was doing other work; 1,200 antennas; the time spent in each kind's
firings over 24 blocks, with the allocator told to keep freed memory. These are the costs that the kinds declare.

| kind | µs for each process and block | ns for each antenna-sample |
| --- | --- | --- |
| correlator | 8,780 | 7.15 |
| beamformer | 1,385 | 1.13 |
| generator | 134 | 0.51 |
| channelizer | 131 | 0.50 |
| calibrator | 61 | 0.23 |
| RFI filter | 30 | 0.12 |
| packer | 935 | 0.36 |
| solver (10 ms a solve, spread over 96 blocks) | 104 | 0.08 |
| all others together | | 0.08 |

So what is not a kernel takes 0.52 ns. With the allocator's defaults and unbounded queues, 35% of a full-size run went on the
kernel's clearing of fresh pages: a worker must not give block-sized buffers back to the system between blocks.

Two things that a thread's processes share were measured by setting their size constants to nothing (40 antennas, two runs each):

| | with | without |
| --- | --- | --- |
| channelizer, µs a block, with spare tokens | 123, 127 | 149, 155 |
| generator, µs a block, with the memo of shared streams | 172, 175 | 1,249, 1,254 |

Spares did nothing measurable for the generator or the calibrator, whose outputs are cold either way.

On 32 workers, automatic placement gives each 37 or 38 antennas and 8 channels, with declared costs within 1%. On 400, a
channel's beamformer and correlator (0.1 cores at real time) are the largest piece, which bounds the pace at about ten times real time.
