# The correlator's and the beamformer's kernel

## The problem

One channel's block is 720,600 baselines by 1,024 samples, 600 complex multiply-accumulates (CMAC) for each
sample that an antenna sends. Every other stage does a few dozen operations a sample. A straightforward VNNI
kernel, the *peer* below, makes four real products for each CMAC and reaches 50 G CMAC/s on one core, of a
possible 59. Tuning could win 18% at most, so the work went into needing fewer multiplications.

All figures are from a virtual machine with 32 Zen 4 vCPUs at 3.7 GHz, which other jobs were using. Times are
for one block of 1,200 antennas, with eight channels taking turns so that samples and sums come from memory:
`cargo run --release -p kahn-dsp --example per_channel -- THREADS RMS`. RMS is that of each part.

## Fewer multiplications

**Three real products, not four.** The Hermitian form, `I Rᵀ` and `(R + I)(R + I)ᵀ`, and Gauss's form cost the
same. Gauss's was built because each of its products has one plain operand and one sum, where the Hermitian form
multiplies two sums. By calculation that leaves about 9% more range for the next step.

**Winograd's inner product.** `vpdpbusd` runs on two of Zen 4's four vector pipes, and `vpaddb` on all four.
Winograd's identity trades one multiplication of two for two additions. Loops on registers gave, in billions of
plain `vpdpbusd` equivalents a second:

| paired : plain instructions | 0 : 1 | 1 : 3 | 1 : 2 | **1 : 1** | 2 : 1 | 3 : 1 | 1 : 0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one core | 3.57 | 4.62 | 4.93 | **5.54** | 5.28 | 5.17 | 4.93 |
| each of 32 cores (mean) | 3.21 | 4.14 | 4.24 | **4.6 to 5.2** | 4.41 | 4.52 | 4.17 |

So one of each is 1.5 times the "peak", and with three products the limit is 118 G CMAC/s, or 6.3 ms. I expected
that the two kinds would have to alternate closely. They don't: with operands streamed from the second-level
cache, 24 paired and then 24 plain instructions gave 5.49, and 5.52 with prefetches. Tiles of 7x3, 6x3, 8x2 and
12x2 vectors gave 5.48 to 5.54, 5x4 gave 5.39 and 4x4 gave 5.31. 8x3 makes the fewest loads of those that divide
a group of 16 antennas. It fits in 32 registers only because columns are stored as differences.

Intel's cores add and multiply 512-bit vectors on the same two ports, so pairing is used on AMD's only. That
choice, and the gain on Zen 5, rest on published port layouts and were not measured.

**Staying exact.** Pairing needs the sum of two operands to fit in a byte. Correcting outliers afterwards costs a
row and a column of the matrix each, which is worst for interference that hits all antennas at once. Instead,
since the order of an integer sum is free, *quads* of four time samples are sorted by their largest value in any
antenna. Small quads are paired. A third of the slots are plain anyway, and take medium quads at no cost. Large
ones take four products. Speed falls in steps and nothing is ever corrected:

| RMS | 8 | 10 | 11 | 12 | 13 | 14 | 18 | 24 | uniform, full scale |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| AVX-512, ms | 7.6 | 7.8 | 7.7 | 7.9 | 9.0 | 10.5 | 10.4 | 13.6 | 14.4 |
| AVX2, ms | 13.8 | 14.2 | 14.4 | 16.6 | 21.9 | 26.1 | 26.2 | | 26.4 |

Hence the requantizer aims at an RMS of 9. That adds 0.1% of noise power and leaves 14 standard deviations of
headroom. In simulated observations (1,200 antennas for 0.3 s, 100 for 12 s) every block had at least 224 small
quads of 256, where 171 are enough, and no large one. The weakness is that one antenna with an RMS of 14 or more
in a channel slows that whole channel to the next step.

**AVX2** has no idle pipes, since each product needs an addition. There the gain is to sum `vpmaddubsw` results
in 16 bits, which halves the multiplications. Small quads cannot saturate it. Each block's greatest energies give,
by the Cauchy-Schwarz inequality, the longest run that cannot overflow: 64, 32, 16 or, for any small data, 4
quads. Other quads use `vpmaddwd`. The usual AVX2 peak, 117 G MAC/s here, would be 29 G CMAC/s.

**Pairing with AVX2** came later (2144bc4). I had assumed that one addition for each multiplication fills all four
pipes. Loops on registers showed that it doesn't, in billions of plain `vpmaddubsw` equivalents a second:

| loop | rate |
| --- | --- |
| multiplications alone, or beside additions that don't wait for them | 7.39 |
| each product added to a sum, in 136 orders and spacings | 6.22 at best, usually 6.04 |
| Winograd's pairs of real terms, 4 rows by 2 vectors, with loads | 7.09 |
| **Winograd's pairs of complex terms, 1 row by 4 vectors, with loads** | 6.95 |

All three take six instructions for each complex term; the pairs only have fewer multiplications among them.
`vpmaddubsw` saturates unless both factors are within 90. On a simulated array of 1,200 the median antenna has an RMS of
9.9 and the loudest 12.8, and pairs of Gauss's operands reach 92 in the median time sample, so they were of no use. Complex
pairs add only plain parts, which reach about 76. They need a subtraction, which `vpdpbusd` lacks, so AVX-512 keeps Gauss's.

| one thread, RMS 10, ms | plain | paired |
| --- | --- | --- |
| Zen 4, fastest call | 13.7 to 14.1 | 12.2 to 12.6 |
| Zen 3, median call | 15.9 to 16.1 | 14.6, 14.8 and 16.6 |
| Zen 3, each of 32 threads | 26.7 to 30.3 | 27.6 to 30.1 |

So the gain is a tenth on a core of its own, and is lost in the noise on 32 virtual cores, which seem to share their pipes. A
block that is too loud for it takes the plain kernel, as does the beamformer, whose weights are too large.

**Strassen** was not built. One level saves at most 0.7 ms, off the diagonal. It has 7/4 as many operands to pack
and fits 4/7 as many columns in the cache, which by estimate costs 0.55 ms, and it needs an RMS of 8 or less.

## Tuning

| variant, RMS 10, one thread | ms | |
| --- | --- | --- |
| intrinsics; tiles updated after each real product (0c767da) | 7.8 | the third tile's prefetch came too late |
| intrinsics; tiles updated once for each strip | 7.55 | two sums spill |
| the same with operand prefetches | 8.4 | |
| assembly without operand prefetches | 7.6 | |
| assembly with them, 6 or 15 slots ahead | 7.4 | |
| the same without zeroing the temporary sums (5a617ee) | **7.3** | 101 G CMAC/s |
| 0c767da with huge pages | 7.85 | no gain |
| 0c767da with non-temporal prefetches | 7.95 | no gain |
| 300, 450, 600, 750, 900 KiB of packed columns | 7.47, 7.39, 7.33, 7.31, 7.29 | on 32 threads 9.6, 9.3, 9.2, 9.2, 9.3; 600 kept |
| AVX2, without and with operand prefetches | 13.8 to 14.2, 13.3 to 13.8 | within the noise; not kept |
| portable, left to the compiler (0c767da) | 345 | it filled half of each `pmaddwd` |
| portable, with explicit vectors (41b3210) | 92 | |

The inner loop now runs at the rate of the register loop, and takes 86% of the time. Transposing the input takes
3%, packing rows 3%, updating tiles 2% and packing columns 1%.

I expected the 5.8 MB of sums to make memory the limit on 32 cores, and so to need several blocks a call. Sending
every tile to one cached place, which bounds that gain, saved 1 to 3% on one thread. On 32 busy vCPUs, with the
two variants alternating in one process, it saved between -2 and 2%; separate runs on a quieter machine differed
by 9%, which is less than they differed from each other. So a call takes one block.

## Against the peer

Runs alternated, in G CMAC/s. The peer's speed does not depend on its data.

| | peer | RMS 9 or 10 | RMS 18 | full scale |
| --- | --- | --- | --- | --- |
| AVX-512, one thread, three runs | 41 to 49 | 93 to 96 | 68 to 69 | 52 to 53 |
| AVX2, one thread, three runs | | 52 | 27 to 28 | 26 to 28 |
| AVX-512, 32 threads on a busy machine, three runs | 726 to 875 | 1,488 to 1,590 | | |

On a quieter machine, not back to back, 32 threads gave 1,145 to 1,213 for the peer and 2,500 to 2,600 here. This
kernel's figures are from median calls and the peer's from means, which favours this one when the machine is busy.

## The state

Sums are `i32`, in tiles of 16 by 16 baselines that every path shares: 5.8 MB. No sum can grow faster than the
largest autocorrelation, so reading the diagonal tells when a block might overflow. Only then do the high bits
move to an array of `i16` carries, which at an RMS of 9 never exists. Reading out takes 1 ms an integration.

## The beamformer

Beams are the same product, with beams as rows, times as columns and antennas as terms, so they use the same
kernels. Weights are scaled to 52, the largest that counts as small. 32 beams take 0.6 ms with AVX-512, 1.1 to
1.2 ms with AVX2 and 6 ms on the portable path. The correlator's packed operands are of no use here, as they
interleave times and not antennas. Working on 48 to 288 times at once, to stay in the second-level cache, was no
faster than on all 1,024, on one thread or on 32. Working on 240 antennas at once is no faster alone either, but
saves 7% in the observation ([observation-speed.md](../measurements/observation-speed.md)). Conjugating and checking the weights took 10% of the time;
swapping the samples' parts while transposing gives the same powers for nothing.

## Tests

Every path is compared with plain `i64` arithmetic, on both sides of each limit and with steady signals, which
meet the Cauchy-Schwarz bound. Loosening any one of seven limits (small, medium, the energy bound, the safe run,
the carry threshold, and the paired AVX2 kernel's two) made a test fail.
