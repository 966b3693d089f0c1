//! Tied-array power beams of one frequency channel.

use bytemuck::{cast, cast_slice};
use wide::{i16x8, i32x4};

use crate::isa::Level;
#[cfg(target_arch = "x86_64")]
use crate::product::{Product, SCRATCH, Shape};
use crate::tile::{GROUP, product_bytes, widen};
use crate::{Ci8, Isa, SPECTRA};

/// Spectra summed in one value of a beam.
pub const SPECTRA_PER_POWER: usize = 16;

/// Values of a beam in one block.
pub const POWERS: usize = SPECTRA / SPECTRA_PER_POWER;

/// The integer that stands for a weight of 1. Larger weights are exact too, but slower.
pub const WEIGHT_SCALE: i8 = 52;

/// With more antennas a sum of powers could overflow.
pub const MAX_ANTENNAS: usize = 1 << 14;

/// So many antennas are transposed at once, which keeps them in the second-level cache.
const ANTENNAS_AT_ONCE: usize = 240;

/// The nearest integer weight to one of magnitude 1 at most.
pub fn quantize_weight(re: f32, im: f32) -> Ci8 {
    let [re, im] = [re, im].map(|part| libm::rintf(part.clamp(-1.0, 1.0) * f32::from(WEIGHT_SCALE)) as i8);
    Ci8 { re, im }
}

/// The most memory that [`form_beams`] uses, and mostly keeps, in each thread that calls it.
pub fn scratch_bytes(antennas: usize, beams: usize) -> usize {
    product_bytes(SPECTRA + beams, antennas.min(ANTENNAS_AT_ONCE))
        + beams.next_multiple_of(GROUP) * SPECTRA * size_of::<[i32; 2]>()
}

/// Forms the beams of one block, given as [`SPECTRA`] samples for each antenna.
///
/// `weights` holds one weight for each antenna, beam after beam. A beam's voltage is the sum over antennas of
/// `weight * sample`, with no conjugate. `powers` gets [`POWERS`] values for each beam, beam after beam: the
/// squared magnitudes of [`SPECTRA_PER_POWER`] voltages, summed exactly and then rounded.
pub fn form_beams(isa: Isa, antennas: &[&[Ci8]], weights: &[Ci8], powers: &mut [f32]) {
    assert!((1..=MAX_ANTENNAS).contains(&antennas.len()), "there are 1 to {MAX_ANTENNAS} antennas");
    assert!(antennas.iter().all(|samples| samples.len() == SPECTRA), "a block has {SPECTRA} samples");
    let powers: &mut [[f32; POWERS]] = bytemuck::cast_slice_mut(powers);
    assert_eq!(weights.len(), powers.len() * antennas.len(), "one weight for each beam and antenna");
    match isa.0 {
        _ if powers.is_empty() => {}
        Level::Portable => form_portably(antennas, weights, powers),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: both instruction sets include AVX2.
        Level::Avx2 | Level::Avx512 => unsafe { form_by_product(isa, antennas, weights, powers) },
    }
}

#[inline(always)]
fn power(voltages: &[i32]) -> f32 {
    voltages.iter().map(|&part| (i64::from(part) * i64::from(part)) as u64).fold(0, u64::wrapping_add) as f32
}

fn form_portably(antennas: &[&[Ci8]], weights: &[Ci8], powers: &mut [[f32; POWERS]]) {
    let mut voltages = vec![[[i32x4::ZERO; 2]; SPECTRA / 4]; powers.len()];
    for (antenna, samples) in antennas.iter().enumerate() {
        let samples = widen(samples);
        for (weights, voltages) in weights.chunks(antennas.len()).zip(&mut voltages) {
            let (re, im) = (i16::from(weights[antenna].re), i16::from(weights[antenna].im));
            let factors: [i16x8; 2] = cast([[[re, -im]; 4], [[im, re]; 4]]);
            for (voltage, samples) in voltages.iter_mut().zip(&samples) {
                voltage[0] += samples.dot(factors[0]);
                voltage[1] += samples.dot(factors[1]);
            }
        }
    }
    for (to, voltages) in
        powers.as_flattened_mut().iter_mut().zip(cast_slice(&voltages).chunks(2 * SPECTRA_PER_POWER))
    {
        *to = power(voltages);
    }
}

/// Sums `weight * conj(i conj(sample))`, which has the same power. A row of a tile is one power's voltages.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn form_by_product(isa: Isa, antennas: &[&[Ci8]], weights: &[Ci8], powers: &mut [[f32; POWERS]]) {
    use crate::tile::Tile;
    const { assert!(GROUP == SPECTRA_PER_POWER) };

    let mut tiles = vec![Tile::default(); powers.len().div_ceil(GROUP) * POWERS];
    for (first, some) in (0..).step_by(ANTENNAS_AT_ONCE).zip(antennas.chunks(ANTENNAS_AT_ONCE)) {
        let beams: Vec<_> = weights.chunks(antennas.len()).map(|beam| &beam[first..][..some.len()]).collect();
        SCRATCH.with_borrow_mut(|scratch| {
            scratch.rows.fill_from_rows(&beams);
            scratch.columns.fill_from_swapped_columns(some);
            let (rows, columns, place) =
                (&scratch.rows, &scratch.columns, |row, column| row * POWERS + column);
            Product { rows, columns, shape: Shape::Full, place }.add_to(isa, &mut tiles, &mut scratch.packed);
        });
    }
    for (beam, powers) in powers.iter_mut().enumerate() {
        for (to, tile) in powers.iter_mut().zip(&tiles[beam / GROUP * POWERS..]) {
            *to = power(tile[beam % GROUP].as_flattened());
        }
    }
}
