//! Weighs down the baselines that see emission which the sky model lacks.
//!
//! Diffuse emission is bright on short baselines, and along a band's narrow axis on long ones too. Which those are depends
//! on the array and the hour, so each integration's residuals tell. A residual `r` is a square, of which noise gives 1, and
//! a *level* is the mean of the exponential distribution that has the same geometric mean.
//!
//! 1. Baselines are put in rings by their length. A ring's level is at most that of any shorter one, and at least 1. The
//!    last ring's is the `floor`, which stays in the fit's misfit. What a ring has beyond that, and beyond chance, is `x`.
//!    Its baselines keep `floor / (floor + 6 x)` of their weight, since neighbours see the same emission.
//! 2. A baseline whose `r` is over `limit = 6 + 2 m` keeps `(limit / r)^2` of that. `m` is the level of its ring, or that
//!    of either antenna's baselines if it is more. So a faulty antenna, or a fault of the whole array, is not excused.
//! 3. The gains are fitted with those weights, and that gives the next residuals. The first ones are what the applied gains
//!    leave, or else the visibilities themselves, so that nothing rests on a fit which the emission has spoilt.
//!
//! The design is explained in `journal/decisions/diffuse-emission.md`.

use std::array::from_fn;

use num_complex::Complex32;

use super::{LANES, Lanes, Sums, THERMAL, Terms, in_lanes, quotient, run_count, sums_bytes};
use crate::sky::Position;

/// With fewer antennas, a fit can explain a fault by leaving out a few baselines. So they skip step 2.
const MANY: usize = 12;

/// From nothing, the weights take so many fits to settle.
const FIRST_FITS: usize = 3;

/// How many baselines are taken to see the same emission.
const ALIKE: f32 = 6.0;

/// Noise alone goes beyond the least limit three times in 10,000.
const LEAST_LIMIT: f32 = 8.0;

/// What 2.5 standard errors of a level's logarithm to base 2 are for one baseline.
const CHANCE: f32 = 4.6;

/// Rings are made of cells, of which there are eight to an octave of length. The last is for no baseline.
const CELLS: usize = 256;
const NO_CELL: u8 = u8::MAX;

/// An integration's sums with other weights.
pub struct Tapered {
    pub sums: Sums,
    /// For each antenna, what the weighed-down emission adds to its gain's variance, where noise adds 1.
    pub leaks: Vec<f32>,
}

/// The most that [`Sums::tapered`] allocates.
pub fn scratch_bytes(antennas: usize) -> usize {
    sums_bytes(antennas) + run_count(antennas) * (size_of::<Lanes>() + LANES)
}

impl Sums {
    /// The same with less weight where the model does not fit. `priors` are as for [`Sums::fit`]. The applied gains
    /// are no start if they leave over the `highest_floor`.
    pub fn tapered(&self, positions: &[Position], priors: &[f32], highest_floor: f32) -> Tapered {
        let mut tapered = Tapered { sums: self.clone(), leaks: vec![0.0; positions.len()] };
        if self.is_empty() {
            return tapered;
        }
        let cells = self.cells(positions);
        let pass = |gains: &[Complex32], tapered: &mut Tapered| {
            let residuals = self.left_by(gains);
            let levels = Levels::of(&cells, &residuals, gains.len());
            self.weigh_down(&cells, &residuals, &levels, tapered);
            levels.floor
        };
        let mut fits = 1;
        if pass(&vec![Complex32::ONE; positions.len()], &mut tapered) > highest_floor {
            pass(&vec![Complex32::ZERO; positions.len()], &mut tapered);
            fits = FIRST_FITS;
        }
        for _ in 0..fits {
            let Some(settled) = tapered.sums.settled(priors) else { break };
            pass(&Vec::from_iter(settled.sums.iter().map(quotient)), &mut tapered);
        }
        tapered
    }

    fn cells(&self, positions: &[Position]) -> Vec<[u8; LANES]> {
        let cell = |one: &Position, other: &Position| {
            let square: f64 = one.iter().zip(other).map(|(a, b)| (a - b) * (a - b)).sum();
            ((square as f32 + 1.0 / 256.0).to_bits() >> 21) - ((127 - 8) << 2)
        };
        let cells = places(positions.len()).zip(&self.baselines).map(|((row, run), terms)| {
            from_fn(|k| match terms.power[k] > 0.0 {
                true => cell(&positions[row], &positions[run * LANES + k]).min(NO_CELL as u32 - 1) as u8,
                false => NO_CELL,
            })
        });
        cells.collect()
    }

    /// Each baseline's residual under these gains.
    fn left_by(&self, gains: &[Complex32]) -> Vec<Lanes> {
        let columns = Vec::from_iter(in_lanes(gains));
        let residuals = places(gains.len()).zip(&self.baselines).map(|((row, run), terms)| {
            let (own, other) = (gains[row], &columns[run]);
            from_fn(|k| {
                let power = terms.power[k].max(f32::MIN_POSITIVE);
                let re = terms.re[k] / power - (own.re * other.re[k] + own.im * other.im[k]);
                let im = terms.im[k] / power - (own.im * other.re[k] - own.re * other.im[k]);
                (re * re + im * im) * (terms.power[k] / THERMAL)
            })
        });
        residuals.collect()
    }

    fn weigh_down(&self, cells: &[[u8; LANES]], residuals: &[Lanes], levels: &Levels, into: &mut Tapered) {
        let count = self.antennas.len();
        let present = self.antennas.iter().filter(|share| share.blocks > 0.0).count();
        let least = if present < MANY { f32::INFINITY } else { LEAST_LIMIT };
        let [mut squares, mut terms, mut weights, mut lost] = from_fn(|_| Totals::new(count));
        let runs = self.baselines.iter().zip(&mut into.sums.baselines).zip(cells).zip(residuals);
        for (place @ (row, run), (((whole, part), cells), residuals)) in places(count).zip(runs) {
            let rings = cells.map(|cell| levels.cells[usize::from(cell)]);
            let (own, others) = (levels.antennas[row / LANES][row % LANES], &levels.antennas[run]);
            let kept: Lanes = from_fn(|k| {
                let usual = rings[k].own.max(rings[k].level * own.max(others[k]));
                let within = ((least + 2.0 * (usual - 1.0)) / residuals[k]).min(1.0);
                rings[k].kept * within * within
            });
            let scaled = |values: &Lanes| from_fn(|k| values[k] * kept[k]);
            *part = Terms { re: scaled(&whole.re), im: scaled(&whole.im), power: scaled(&whole.power) };
            let square = |k: usize| {
                let power = whole.power[k].max(f32::MIN_POSITIVE);
                whole.re[k] / power * part.re[k] + whole.im[k] / power * part.im[k]
            };
            squares.add(place, from_fn(square));
            terms.add(place, from_fn(|k| rings[k].kept * rings[k].level / levels.floor));
            weights.add(place, part.power);
            lost.add(place, from_fn(|k| part.power[k] * (1.0 - kept[k])));
        }
        for (at, share) in into.sums.antennas.iter_mut().enumerate().filter(|(_, it)| it.blocks > 0.0) {
            // The gains use up two.
            (share.squares, share.terms) = (squares.of(at), terms.of(at).max(share.terms.min(3.0)));
            into.leaks[at] = levels.floor * lost.of(at) / weights.of(at).max(f32::MIN_POSITIVE);
        }
    }
}

/// The row of each run of baselines, and its number in that.
fn places(antennas: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..antennas).flat_map(|row| (0..row.div_ceil(LANES)).map(move |run| (row, run)))
}

/// Each antenna's sum of something over its baselines.
struct Totals {
    rows: Vec<Lanes>,
    columns: Vec<Lanes>,
}

impl Totals {
    fn new(antennas: usize) -> Self {
        Self { rows: vec![[0.0; LANES]; antennas], columns: vec![[0.0; LANES]; antennas.div_ceil(LANES)] }
    }

    fn add(&mut self, (row, run): (usize, usize), values: Lanes) {
        for sums in [&mut self.rows[row], &mut self.columns[run]] {
            *sums = from_fn(|k| sums[k] + values[k]);
        }
    }

    fn of(&self, antenna: usize) -> f32 {
        self.rows[antenna].iter().sum::<f32>() + self.columns[antenna / LANES][antenna % LANES]
    }
}

#[derive(Clone, Copy)]
struct Ring {
    /// Its level as it was measured, and the floor plus its `x`.
    own: f32,
    level: f32,
    /// The share of their weight that its baselines keep.
    kept: f32,
}

/// How large residuals usually are.
struct Levels {
    floor: f32,
    /// Each cell's ring.
    cells: [Ring; CELLS],
    /// Each antenna's level over its rings', and at least 1.
    antennas: Vec<Lanes>,
}

impl Levels {
    fn of(cells: &[[u8; LANES]], residuals: &[Lanes], antennas: usize) -> Self {
        let mut totals = [(0.0, 0); CELLS];
        for (&cell, &residual) in cells.as_flattened().iter().zip(residuals.as_flattened()) {
            let total = &mut totals[usize::from(cell)];
            *total = (total.0 + f64::from(logarithm(residual)), total.1 + 1);
        }
        let (floor, rings) = rings(&totals[..usize::from(NO_CELL)], antennas);

        let usual = rings.map(|ring| libm::log2f(ring.level));
        let [mut sums, mut counts] = from_fn(|_| Totals::new(antennas));
        for ((place, cells), residuals) in places(antennas).zip(cells).zip(residuals) {
            let counted = cells.map(|cell| f32::from(cell != NO_CELL));
            sums.add(
                place,
                from_fn(|k| counted[k] * (logarithm(residuals[k]) - usual[usize::from(cells[k])])),
            );
            counts.add(place, counted);
        }
        let mut levels = vec![[1.0; LANES]; antennas.div_ceil(LANES)];
        for (at, level) in levels.as_flattened_mut()[..antennas].iter_mut().enumerate() {
            *level = libm::exp2f(sums.of(at) / counts.of(at).max(1.0)).max(1.0);
        }
        Self { floor, cells: rings, antennas: levels }
    }
}

/// The floor and each cell's ring, from the cells' sums of logarithms and numbers of baselines. The first ring has as many
/// baselines as there are antennas, and each later one a quarter more.
fn rings(totals: &[(f64, usize)], antennas: usize) -> (f32, [Ring; CELLS]) {
    let (mut wanted, mut left) = (antennas, totals.iter().map(|total| total.1).sum::<usize>());
    let (mut found, mut floor, mut first, mut ring) = (Vec::new(), f32::INFINITY, 0, (0.0, 0));
    for (cell, &(sum, count)) in totals.iter().enumerate() {
        (ring, left) = ((ring.0 + sum, ring.1 + count), left - count);
        if ring.1 >= wanted && left >= wanted || cell == totals.len() - 1 {
            let count = ring.1.max(1) as f32;
            let own = libm::exp2f(ring.0 as f32 / count).max(1.0);
            floor = floor.min(own);
            found.push((first..=cell, own, floor * libm::exp2f(-CHANCE / count.sqrt())));
            (first, ring, wanted) = (cell + 1, (0.0, 0), wanted + wanted / 4);
        }
    }
    let mut rings = [Ring { own: 1.0, level: 1.0, kept: 0.0 }; CELLS];
    for (cells, own, certain) in found {
        let beyond = (certain - floor).max(0.0);
        rings[cells].fill(Ring { own, level: floor + beyond, kept: floor / (floor + ALIKE * beyond) });
    }
    (floor, rings)
}

/// To base 2, within 0.06, and shifted so that the mean of many is that of their level.
fn logarithm(residual: f32) -> f32 {
    const SHIFT: f32 = 0.057 + 0.833 - 127.0;
    (residual + 1e-3).to_bits() as i32 as f32 / (1 << 23) as f32 + SHIFT
}
