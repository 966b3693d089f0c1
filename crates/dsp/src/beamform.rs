//! Tied-array power beams of one frequency channel.

use bytemuck::cast;
use wide::{i16x8, i32x4};

use crate::isa::Level;
use crate::lanes::{self, Kernel, Lanes};
#[cfg(target_arch = "x86_64")]
use crate::product::{Product, SCRATCH, Shape};
use crate::tile::{GROUP, Tile, product_bytes, widen};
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

/// The most memory that [`form_beams`] uses, and mostly keeps, in each thread that calls it. [`form_stokes`] needs
/// under twice as much.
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
    let voltages = Voltages::of(isa, antennas, weights, powers.len() / POWERS);
    lanes::run(isa, Powers { voltages, powers });
}

/// Forms the beams of two polarisations, each of which has its own antennas and weights, as for [`form_beams`].
///
/// `stokes` gets all beams' I, then their Q, U and V. With `x` and `y` a beam's voltages, those are the sums of
/// `|x|^2 + |y|^2`, `|x|^2 - |y|^2`, and twice the real and the imaginary part of `x conj(y)`, each exact and then rounded.
/// They are right for up to 4,096 antennas.
pub fn form_stokes(isa: Isa, antennas: [&[&[Ci8]]; 2], weights: [&[Ci8]; 2], stokes: &mut [f32]) {
    let beams = stokes.len() / (4 * POWERS);
    let voltages = [0, 1].map(|index| Voltages::of(isa, antennas[index], weights[index], beams));
    lanes::run(isa, Stokes { voltages, stokes });
}

/// The beams' voltages. A row of a tile is those of one value, and a tile has that value of a group of beams.
struct Voltages(Vec<Tile>);

impl Voltages {
    fn of(isa: Isa, antennas: &[&[Ci8]], weights: &[Ci8], beams: usize) -> Self {
        const { assert!(GROUP == SPECTRA_PER_POWER) };
        assert!((1..=MAX_ANTENNAS).contains(&antennas.len()), "there are 1 to {MAX_ANTENNAS} antennas");
        assert!(antennas.iter().all(|samples| samples.len() == SPECTRA), "a block has {SPECTRA} samples");
        assert_eq!(weights.len(), beams * antennas.len(), "one weight for each beam and antenna");
        let mut tiles = vec![Tile::default(); beams.div_ceil(GROUP) * POWERS];
        match isa.0 {
            _ if beams == 0 => {}
            Level::Portable => sum_portably(antennas, weights, &mut tiles),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: both instruction sets include AVX2.
            Level::Avx2 | Level::Avx512 => unsafe { sum_by_product(isa, antennas, weights, &mut tiles) },
        }
        Self(tiles)
    }

    /// The real and the imaginary parts, times `-i`, behind value `index` of all the beams' values.
    #[inline(always)]
    fn behind(&self, index: usize) -> &[[i32; GROUP]; 2] {
        let (beam, value) = (index / POWERS, index % POWERS);
        &self.0[beam / GROUP * POWERS + value][beam % GROUP]
    }
}

#[inline(always)]
fn dot(one: &[i32], other: &[i32]) -> i64 {
    let mut sum = 0i64;
    for index in 0..one.len() {
        sum = sum.wrapping_add(i64::from(one[index]) * i64::from(other[index]));
    }
    sum
}

struct Powers<'a> {
    voltages: Voltages,
    powers: &'a mut [f32],
}

impl Kernel for Powers<'_> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        for (index, power) in self.powers.iter_mut().enumerate() {
            let parts = self.voltages.behind(index).as_flattened();
            *power = dot(parts, parts) as u64 as f32;
        }
    }
}

struct Stokes<'a> {
    voltages: [Voltages; 2],
    stokes: &'a mut [f32],
}

impl Kernel for Stokes<'_> {
    #[inline(always)]
    fn run<V: Lanes>(self) {
        let values = self.stokes.len() / 4;
        for index in 0..values {
            let (x, y) = (self.voltages[0].behind(index), self.voltages[1].behind(index));
            let crossed = dot(&x[1], &y[0]) - dot(&x[0], &y[1]);
            let (x, y) = (x.as_flattened(), y.as_flattened());
            let (xx, yy) = (dot(x, x), dot(y, y));
            for (parameter, sum) in [xx + yy, xx - yy, 2 * dot(x, y), 2 * crossed].into_iter().enumerate() {
                self.stokes[parameter * values + index] = sum as f32;
            }
        }
    }
}

fn sum_portably(antennas: &[&[Ci8]], weights: &[Ci8], tiles: &mut [Tile]) {
    for (antenna, samples) in antennas.iter().enumerate() {
        let samples = widen(samples);
        for (beam, weights) in weights.chunks(antennas.len()).enumerate() {
            let (re, im) = (i16::from(weights[antenna].re), i16::from(weights[antenna].im));
            let factors: [i16x8; 2] = cast([[[im, re]; 4], [[-re, im]; 4]]);
            for (tile, samples) in tiles[beam / GROUP * POWERS..].iter_mut().zip(samples.chunks(GROUP / 4)) {
                for (sums, factor) in tile[beam % GROUP].iter_mut().zip(factors) {
                    for (sums, samples) in sums.as_chunks_mut::<4>().0.iter_mut().zip(samples) {
                        *sums = (i32x4::from(*sums) + samples.dot(factor)).to_array();
                    }
                }
            }
        }
    }
}

/// Sums `weight * conj(i conj(sample))`.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn sum_by_product(isa: Isa, antennas: &[&[Ci8]], weights: &[Ci8], tiles: &mut [Tile]) {
    for (first, some) in (0..).step_by(ANTENNAS_AT_ONCE).zip(antennas.chunks(ANTENNAS_AT_ONCE)) {
        let beams: Vec<_> = weights.chunks(antennas.len()).map(|beam| &beam[first..][..some.len()]).collect();
        SCRATCH.with_borrow_mut(|scratch| {
            scratch.rows.fill_from_rows(&beams);
            scratch.columns.fill_from_swapped_columns(some);
            let (rows, columns, place) =
                (&scratch.rows, &scratch.columns, |row, column| row * POWERS + column);
            Product { rows, columns, shape: Shape::Full, place }.add_to(isa, tiles, &mut scratch.packed);
        });
    }
}
