//! The correlator of one frequency channel: every baseline, summed exactly in integers.

mod sums;

pub use sums::{MAX_BLOCKS, baseline_count, baseline_index, carries_len, read_out, sums_len};

use crate::{Ci8, Isa, SPECTRA};

/// The most that [`accumulate`] keeps allocated in each thread that calls it.
pub fn scratch_bytes(antennas: usize) -> usize {
    (antennas + 64) * SPECTRA * 8
}

/// Adds one block, given as [`SPECTRA`] samples for each antenna, to an integration.
///
/// An integration is `sums`, which starts as [`sums_len`] zeros and is fastest when aligned to 64 bytes, and
/// `carries`, which starts empty and stays so until a sum nears the range of `i32` (65 blocks at full scale).
/// Both hold the same values on every instruction set. It is exact for up to [`MAX_BLOCKS`] blocks.
pub fn accumulate(_isa: Isa, antennas: &[&[Ci8]], sums: &mut [i32], carries: &mut Vec<i16>) {
    assert!(antennas.iter().all(|samples| samples.len() == SPECTRA), "a block has {SPECTRA} samples");
    let mut sums = sums::Sums::new(antennas.len(), sums);
    sums.make_room(carries);
    for (i, x) in antennas.iter().enumerate() {
        for (j, y) in antennas[..=i].iter().enumerate() {
            let [re, im] = &mut sums.panel(j / 16)[i - j / 16 * 16];
            for (x, y) in x.iter().zip(*y) {
                re[j % 16] += x.re as i32 * y.re as i32 + x.im as i32 * y.im as i32;
                im[j % 16] += x.im as i32 * y.re as i32 - x.re as i32 * y.im as i32;
            }
        }
    }
}
