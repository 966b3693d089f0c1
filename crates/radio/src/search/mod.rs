//! From the channels' beams to a verdict on every block.
//!
//! Each beam's powers become deviations from a [`baseline`]. The [`dedisperser`] sums them along every trial sweep,
//! and boxcar [`filter`]s note where those sums are high. The [`verifier`] goes back to the deviations to tell pulses
//! from interference and from each other's side lobes. One [`sifter`] joins the beams and decides what to dump.
//!
//! # The arithmetic
//!
//! The figures are those of the default settings in the seeded band. Times are in values. With `N` channels
//! and `P` polarisations, 256 below is `N` and 384 is `1.5 N`; `z` is multiplied by `sqrt(P)`; 1.5% is
//! divided by `sqrt(N P / 256)`, and 2.5% and 5% by `sqrt(P)`. Two polarisations count as
//! `P = 2 / (1 + (Q^2 + U^2 + V^2) / I^2)`, from a channel's means over the block: for `z` its own, and otherwise
//! the median of the channels with weight.
//!
//! 1. **The baseline** of a block comes from the channels' means in 13 blocks: itself and six on each side,
//!    or the first or last 13. Means of 0 are left out. Each block has a median ratio to this one. The usual
//!    ratio is the median of those that no step parts from this one, or 1 if that is over 1.015. Two
//!    neighbours are parted by a *step* if the median ratio of the 8 values on each side of their edge is
//!    over 4.2% off, and that of 2 values is nearer to the whole blocks' ratio than to 1. A block that is
//!    more than 1.5% off is scaled to it. Then, in each subband of 16 channels, a block's *level* is the
//!    median over channels of its mean over that channel's median. The *usual* level starts as the levels'
//!    median, and twice becomes the mean of those within 2.5% of it. A block that is 5% under it keeps its
//!    own. A channel's baseline `b` is that level times the median of its means over their blocks' levels, or
//!    its own mean if that is under 0.85 `b`. If the beam is *restless* in parts of 1, 2, 4 or up to 256
//!    channels, each of the narrowest such parts takes its own level: its `b` are multiplied by the median of
//!    its means over them. For that, halves of blocks are compared, in standard deviations that are clipped
//!    at 3: the band's median change, and the Haar wavelets of the channels' changes from it. A size is
//!    restless if, in the 13 blocks, the mean of its `n` squares across edges is over `1 + 6 / sqrt(n)` more
//!    than across the next middles. The band's leaves out steps.
//! 2. A power `p` becomes the **deviation** `z = 4 (p / b - 1) * sqrt(256 / live)`, rounded to eighths, where
//!    `live` counts the channels with weight (at least 16). `z` is 0 in the others, in channel 0, and after
//!    the end.
//! 3. A **sweep** is the whole number of values by which channel 0 is later than channel 255. Channel `c` is
//!    delayed by `4.148808e15 * measure * (1 / f_c^2 - 1 / f_255^2)` seconds, rounded to whole values. A
//!    **boxcar** has a start, a width and a sweep, and
//!    `snr = sum(z) / sqrt(256 * width * (1 - width / 832))`. The last factor is for what the baseline has
//!    taken.
//! 4. **Trial** sweeps run from 0 to 1,122 in steps of `1 + floor(sweep / 384)`, and widths are 1, 2, 3, 4,
//!    6, 8, 12 and so on to 123. A boxcar on this grid that reaches 0.7 of the threshold is a *hit*.
//! 5. From the strongest hit down, the verifier moves a hit's start, width and sweep for as long as that
//!    gains. If it then reaches the threshold, it is an **event**. For that and its `snr`, a part of `n`
//!    values that took its own level has its mean subtracted, and its `k` in the boxcar count as
//!    `k (1 - k / n)` in the noise. An event is erased from the deviations, so that it explains its own side
//!    lobes. Of an undispersed one, only its channels' mean is subtracted, at the times when that is at
//!    most 1.
//! 6. An event is interference if the best undispersed boxcar, over any run of channels, comes within 9 of
//!    its `snr^2`, or if its measure is under half the least that is searched for. Otherwise it is a pulse.
//!    That is *doubtful* if `sum(z - m) / sqrt(sum(v k (1 - k / n)))` is under 5, where a channel's block has
//!    `n` deviations that are not 0, with the mean `m` and the variance `v`, and `k` of them are in the
//!    boxcar.
//! 7. Events of one time and sweep in several beams are one **candidate**, which the strongest describes.
//!    With an `echo_gap`, so are pulses of one sweep that follow each other within that gap. Verdicts wait
//!    while a pulse's candidate is open, until they have taken 6 s of sky.
//! 8. A pulse's **dump** is `dump_blocks` blocks from `peak_block` on. Without that setting it is every block
//!    from the boxcar's start in channel 255 to its end in channel 0, with `width / 4 + 4` values to spare at
//!    each end, and `sweep / 256` more at the last.
//!
//! # Completeness
//!
//! `tests/science/test_search.py` puts 300 pulses of random time, width, measure and brightness into 236 s of
//! voltages that NumPy makes. *Ideal* is what the best boxcar at the true measure and time gets from the
//! saved beam.
//!
//! | ideal signal-to-noise ratio | found | reported over ideal: least | median |
//! | --- | --- | --- | --- |
//! | under 7 | 1 of 105 | | |
//! | 7 to 8 | 5 of 7 | 1.07 | 1.14 |
//! | 8 to 10 | 24 of 24 | 1.02 | 1.1 |
//! | 10 to 15 | 27 of 27 | 0.98 | 1.08 |
//! | 15 to 50 | 57 of 57 | 0.96 | 1.03 |
//! | over 50 | 80 of 80 | 0.98 | 1.02 |
//!
//! A fit also gathers a little noise, which is why faint pulses read high.
//!
//! **While frames are lost,** a beam's level differs from block to block, and a pulse must stand out from the
//! rest of its blocks. The threshold then applies to this share of its ratio:
//!
//! | the steps are | pulse of 10 ms | 50 ms | 200 ms |
//! | --- | --- | --- | --- |
//! | the same across the band, at a measure of 100 | 0.99 | 0.96 | 0.85 |
//! | the same, at a measure of 20 | 0.97 | 0.85 | 0.52 |
//! | different in each channel, as in a long array with bright sources off the beam | 0.95 | 0.77 | 0.42 |
//!
//! **False alarms.** Nothing else was found in those 236 s, nor among 71 undispersed bursts of any bandwidth,
//! nor at 39 steps in the beam's level. With the threshold at 6, noise alone gave one beam 18 pulses in 15
//! minutes, of which the strongest had 6.7. At 8 the rate is too low to measure; a Gaussian tail puts it at
//! about one a year for each beam.
//!
//! The design is explained in `journal/decisions/pulse-search.md`.

pub mod baseline;
pub mod beam;
mod boxcar;
pub mod dedisperser;
pub mod filter;
mod noise;
mod settings;
pub mod sifter;
pub mod subband;
mod unrest;
pub mod verifier;
mod waterfall;

pub use boxcar::Boxcar;
use kahn_dsp::beamform::POWERS;
pub use settings::{Grid, Search, SearchRequest};

use crate::band::Band;

/// The values in one block of a beam.
fn block_values(band: Band) -> usize {
    band.channels * POWERS
}

/// Deviations are whole numbers, so that every sum of them is exact. This many make one standard deviation.
const DEVIATION_STEPS: f64 = 8.0;
