# The per-antenna kernels

Every sample passes through synthesis, the filter bank, spectral kurtosis and calibration. The budget for the four was
1.5 ns a sample, with the same bits on every instruction set, which rules out an FFT library that plans by CPU.

Figures are nanoseconds a sample on one core of a shared AMD EPYC (Zen 4), the best of 21 rounds of
`cargo run --release -p kahn-dsp --example antenna_kernels`. 38 antennas take turns, with 76 MiB of buffers, and
synthesis has four streams. Runs beside other work took up to half as long again.

| | synthesize | channelize | power sums | calibrate | total | total, one stage at a time |
| --- | --- | --- | --- | --- | --- | --- |
| AVX-512 | 0.41 | 0.46 | 0.08 | 0.18 | **1.12** | 1.25 |
| AVX2 | 0.46 | 0.59 | 0.08 | 0.21 | **1.34** | 1.45 |
| portable (SSE2 here) | 3.40 | 2.44 | 0.14 | 0.99 | **6.97** | 7.08 |

In the last column every antenna does a stage before any does the next, so each stage's input is cold.

## 16-bit fixed point or `f32`

| transform | AVX-512 | AVX2 |
| --- | --- | --- |
| **`i16` with rounded Q15 products** | 0.45 | 0.59 |
| `f32`, unfused, after the same integer window, not saturating (06102bd) | 0.75 | 1.23 |

The trial had the same prefetching, but no FMA and no tuning of its own.

Fixed point won: twice the lanes, half the working set, and no question of rounding between CPUs. The price is an error
of 1.3 to 1.4 (rms, each part) against `f64`, whatever the noise level. Rounding the input to 8 bits has already put 4.1
there, and noise of deviation 16 comes out at 228, so the error is 44 dB down. It matters only for input that uses
few of its bits: at a deviation of 2 it is 26 dB down. An `f64` reference will therefore differ by one step in some
requantized samples, and may disagree on a flag at the threshold. So the doc comments give the integer arithmetic; a
NumPy version of synthesis and the filter bank that follows them gave the same checksums, which a test pins.

The scales (16 after the window, 1/2 inside each 16-point transform, 1/4 between them) keep the worst input under
27,000 until the very last additions. Only those saturate.

## Memory mattered more than arithmetic

Lanes are spectra, so each step writes a line or two to each of 256 rows, 4 KiB apart.

| filter bank | AVX-512 | AVX2 |
| --- | --- | --- |
| no prefetch | 0.78 | 0.59 (0.75 with cold input) |
| output thrown into a tiny buffer (the floor) | 0.31 | 0.36 |
| **prefetch to L2: output during the window, next input during the first transform** | 0.44 | 0.58 (0.59) |
| the same, to L1 | 0.59 | 0.59 |
| the same, output one step further ahead | 0.45 | 0.60 |
| the same, with output stored in the order computed | 0.46 | 0.49 |

The wrong guess was that the stride itself hurt. With prefetching, a sequential layout gains nothing with AVX-512 and
0.1 with AVX2, so the output stays `[channel][spectrum]`. Prefetching did nothing for calibration and slowed the power
sums on cold input (0.15 against 0.12). Fusing those sums into the filter bank was not tried: they cost 0.08, and an
order independent of width would need 32 KiB or more of accumulators beside a working set that already fills L1.

## Synthesis

Noise takes 32 random bits a sample from 16 xoshiro128+ generators, seeded afresh for each key. Two bytes make a
triangular deviate, and a cubic bends it to a kurtosis of 3, in three multiplications. Its tails end at 3
deviations, which shows in a histogram of raw samples. After the filter bank has summed 1,024 of them, spectral
kurtosis has the mean and spread of Gaussian noise, which is tested. Streams are 8 + 8 bits, since every antenna reads them all.

| variant | AVX-512 | AVX2 |
| --- | --- | --- |
| 2, **4** or 8 vectors for each fetch of a weight | 0.45, 0.43, 0.41 | 0.50, 0.49, 0.57 |
| wrapping sums (wrong in a storm) | 0.41 | 0.50 |
| **prefetching the streams** | 0.41 | 0.46 to 0.48 |

## One source for three instruction sets

The kernels are generic over a trait of some 30 operations. x86 fills it from a two-column table of intrinsics. The portable
version began as plain arrays, which the compiler vectorized poorly (14.0 in total); on the `wide` crate it takes 7.0.
