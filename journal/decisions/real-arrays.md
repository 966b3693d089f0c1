# Real arrays

The observation knew one instrument: one polarisation, 256 channels, integrations of at most 96 blocks, and antennas in metres from a
site. An observatory could not describe its own, and could get a NumPy stage only by saving every voltage. The seeded sky had to keep its
bytes and its speed. It has: all 838 sinks of three reference runs (4, 12 and 24 antennas, up to 61 s) have the checksums that they had.

## What a block is

With `N` channels, a block can stay 262,144 samples or stay 1,024 spectra. The first leaves 64 spectra at 4,096 channels: too few for
kurtosis, and packets of 384 bytes in the corner turn. It also changes every per-channel kernel. The second changes none of them, so
that is what was built; the first was only reasoned about. The price is memory and delay, which grow with `N`.

Sources still write 262,144 samples, so recordings, journals and generators are untouched. An `aligner` regroups them, at the cost of one
copy, and is left out at 256 channels.

## The filter bank

One kernel takes `N` as a constant: one or two passes of 16 points, and a last of 2, 4, 8 or 16. The twiddle factors' amplitudes keep the noise's
gain at 14.277 for every `N`, so nothing downstream has a second scale. At 256 no sum but the last can overflow; at other lengths a
full-scale tone could, so all later sums saturate. NumPy, written from the documented steps, gives the same bits for all seven lengths.

## Two polarisations are twice the antennas

Correlating `2 A` inputs gives all four products with the kernel that there was. Only three things know of polarisation: the solver, which
fits each by itself; the beamformer, which sums each and then forms Stokes parameters from the voltages; and the exporter. Q, U and V
travel as more beams, which nothing searches.

## Cables and fringes

Both are a phase for each channel, which the weigher folds into the factor that the calibrator applies anyway. A cable's whole samples are
taken out first, since 5 µs is most of a spectrum at 64 channels and 10 MS/s. Short cables are delayed, and long ones not advanced: that
keeps a few samples as state, where advancing keeps a block and needs a flush at the end.

Fringes stop in steps of a block, and the solver's model has the loss within one. Four antennas on 1.7 km kept 81% of a source in 7 s, and with a phase centre
102%, which is within the noise. pyuvdata's own phasing finds the same `w` to 0.5 mm in 90 m. Its `u` and `v` are turned by 6 arcseconds, which I put down to aberration of north.

## Stages of one's own

Replacing and tapping edit the finished network, once, in Rust; Python only passes the request on.

I first meant a flagger to write the voltages back with its channels zeroed. That copies 4 MiB a block. Worse, zeros in channel 0 mark a
saturated block, and channel 0 is the first that anyone would flag. So a flagger writes one byte for each channel, and our filter stays behind it.

## What the checks found

- **A fit that stuck.** At 1,024 channels a beam's value is 6.6 ms, and a pulse lies within single values. The fit stopped at 79% of the best boxcar,
  two values wide and one off in sweep, as no single move gained. Two diagonal moves mend it. They are tried only where a value is longer than the narrowest pulse.
- **Simulated tones between channels.** At 64 channels they were too weak to be flagged. That gave 606 candidates in a minute, and the verifier took a third of the time.
  They now keep to the channels' middles. Real interference of that sort would cost the same.
- **Open files.** The UVH5 writer held one for each channel, and 1,024 is the usual limit.

## Speed

The aim was 70% of the default's operations a second. All of this was measured on a shared AMD EPYC with three times as many runnable
threads as cores, so ratios move by 0.1 or more from run to run.

The per-channel kernels are the same at any `N`. For the per-antenna ones, `examples/channel_counts` gave these ratios in its two quietest runs:

| channels | 64 | 1,024 | 2,048 | 4,096 |
| --- | --- | --- | --- | --- |
| AVX2 | 0.95, 0.95 | 0.90, 0.96 | 0.84, 0.93 | 0.82, 0.90 |
| AVX-512 | 0.89, 0.86 | 0.89, 0.81 | 0.66, 0.70 | 0.68, 0.67 |

The filter bank fetched all its places in the output ahead. They are 4 KiB apart, so thousands of them push each other out of the cache. At 4,096 channels
on AVX-512, a sample then took 2.1 to 2.4 ns. Fetching one row ahead (a2289d7) took 1.85 ns, and writing past the cache 1.4 to 2.1, which is what stayed. Leaving out the fetch of the
input made no clear difference. A block of 16 MiB no longer fits in any cache, and the default's does.

Whole observations do worse. Before that change, for 64 inputs, 8 beams and 60 s on two threads, in seconds of CPU:

| array | seconds | the default's, side by side | ratio |
| --- | --- | --- | --- |
| 32 antennas of two polarisations, 64 channels | 132 | 89 | 0.67 |
| the same, 1,024 channels | 131 | 89 | 0.68 |
| the same, 4,096 channels | 238 | 84 | 0.35 |

These count samples, not operations: two polarisations save four times the beams, and 64 channels search four times as many values. At 4,096 channels the profile is flat. A
seventh is the kernel clearing fresh pages, and the runtime's rounds over 16,000 processes weigh on so small an array. That row misses the aim.
