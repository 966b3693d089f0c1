//! Finds the gains `g` that best fit `V[i][j] = n[i][j] g[i] conj(g[j]) M[i][j]`, where `M` is the model's
//! visibility for one block and `n` counts the blocks that both antennas had. A baseline counts by its noise.
//!
//! Each round solves every antenna's gain with the others held fixed. Sums run in [`LANES`] fixed lanes, which
//! the compiler may put in vectors of any width without changing a bit.
//!
//! **The fit** takes three antennas. An antenna's power is `p[i] = V[i][i] / (n[i][i] block_flux)`, and a
//! baseline has the weight `W = 1 / (p[i] p[j])`. The residual gains `e` start at `sqrt(p)`, and go through
//! rounds in `f32`, with sums over `j != i`:
//!
//! ```text
//! D[i] = sum(W n[i][j] |M[i][j]|^2 |e[j]|^2)
//! u[i] = sum(W V[i][j] conj(M[i][j]) e[j]) / D[i], or 0 if that divides by 0
//! e    = u * (sum(|e|^2) / sum(|u|^2))^(1/4); from the eighth round on, the mean of that and e
//! ```
//!
//! From the eighth round on, they end when `c = |u - e| / |e|` is under 1e-4, or after 32 to 1,000 rounds, by
//! the array's size. With `N` antennas and `T = block_flux^2 / 1024`:
//!
//! ```text
//! misfit[i]   = (sum(W |V[i][j]|^2 / n[i][j]) - |u[i]|^2 D[i]) / ((N - 3 + 1 / N) T)
//! variance[i] = (max(misfit[i], 1) (1 + max(ratio[i] - 1, 0) (1 + x / 2)^2) + x) T / D[i] + |20 c u[i]|^2
//! ```
//!
//! `x = (N - 2) r` is the noise that an antenna's baselines share. `r` is the sky's share of an antenna's
//! power: the mean of `|u|^2 / p`, times `trace(M^3) / (trace(M^2) (N - 2) block_flux)`, where `M` has no
//! diagonal and no losses.
//!
//! Multiplied by the gain that was applied, `u` is the antenna's fit. It is *usable* if its error is at most
//! 25%, and if it would leave the antenna with at most 40 times the nominal noise.

pub mod taper;

use std::array::from_fn;
use std::cell::RefCell;

use kahn_dsp::SPECTRA;
use kahn_dsp::correlate::{baseline_count, baseline_index};
use kahn_process::prelude::{Deserialize, Serialize};
use num_complex::{Complex32, Complex64};

use super::excess::Excess;
use super::presence::Presence;
use super::sky_model::{ModelSource, shared_flux};
use super::ties::{self, Tie, Ties};
use crate::units::BLOCK_FLUX;

/// Enough for a large array. In a small one the gains may swing, so later rounds go only half of the way.
const FULL_ROUNDS: usize = 8;

/// The rounds end when one changes the gains by less than 1e-4 of their size, or at this much work.
const SETTLED: f32 = 1e-8;
const MOST_BASELINE_ROUNDS: usize = 2_000_000;

/// Gains that have not settled are taken to be this many last steps from where they would.
const STEPS_LEFT: f32 = 20.0;

/// An antenna has no fit if the errors of others add more than this to its relative variance.
const LOOSEST: f32 = 0.16;

/// With fewer, the gains' amplitudes are not determined.
pub const FEWEST_ANTENNAS: usize = 3;

/// The variance of one block's visibility between two antennas of power 1.
pub const THERMAL: f32 = BLOCK_FLUX * BLOCK_FLUX / SPECTRA as f32;

const LANES: usize = 8;
type Lanes = [f32; LANES];

/// What one integration says of one antenna.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    /// Up to a phase that all antennas share.
    pub gain: Complex32,
    /// The gain's variance, from the noise or from the misfit if that is more. Infinite if there is no fit.
    pub variance: f32,
    /// The antenna's power, where noise of gain 1 has 1.
    pub power: f32,
    /// What its baselines leave unexplained, where noise leaves 1.
    pub misfit: f32,
    pub excess: Excess,
}

impl Fit {
    /// That of an antenna that nothing is known of.
    pub const NONE: Self =
        Self { gain: Complex32::ONE, variance: f32::INFINITY, power: 0.0, misfit: 0.0, excess: Excess::NONE };

    pub fn relative_variance(&self) -> f32 {
        self.variance / self.gain.norm_sqr()
    }

    /// The same for the samples as they were before they were divided by `applied`.
    pub fn before(self, applied: Complex32) -> Self {
        let square = applied.norm_sqr();
        Self {
            gain: self.gain * applied,
            variance: self.variance * square,
            power: self.power * square,
            ..self
        }
    }
}

/// A complex and a real number for each of [`LANES`] antennas. For a run of baselines they are `V conj(M)` and
/// `n |M|^2`; for gains, `g` and `|g|^2`; for a round's sums, the numerator and the denominator.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Terms {
    re: Lanes,
    im: Lanes,
    power: Lanes,
}

/// What one antenna has added to the sums.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Share {
    /// The sum of its powers in its blocks, and their number.
    power: f32,
    blocks: f32,
    /// The weighted sum of its baselines' `|V|^2 / n`, and how many terms that has.
    squares: f32,
    terms: f32,
    /// The sum of the model's [`shared_flux`] in its blocks.
    flux: f32,
}

/// All that a fit needs of one integration, or of several.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sums {
    /// Those below the diagonal, row by row, each row padded with zeros to whole lanes. None if nothing can be fitted.
    baselines: Vec<Terms>,
    antennas: Vec<Share>,
}

/// The last round's sums, the square of the relative change that it made, and each antenna's `ratio`.
struct Settled {
    sums: Vec<(Complex32, f32)>,
    change: f32,
    ratios: Vec<f32>,
}

thread_local! {
    static SUMS: RefCell<Sums> = RefCell::default();
}

fn run_count(antennas: usize) -> usize {
    baseline_count(antennas) / LANES + antennas
}

/// Where each row's first run is.
fn row_starts(antennas: usize) -> Vec<usize> {
    (0..antennas).scan(0, |start, row| Some(std::mem::replace(start, *start + row.div_ceil(LANES)))).collect()
}

/// The size of one [`Sums`].
pub fn sums_bytes(antennas: usize) -> usize {
    run_count(antennas) * size_of::<Terms>() + antennas * size_of::<Share>() + 16
}

/// The most that a fit allocates in each thread.
pub fn scratch_bytes(antennas: usize) -> usize {
    sums_bytes(antennas) + ties::scratch_bytes(antennas)
}

impl Sums {
    /// Lends the sums of one integration to `work`.
    pub fn of<T>(
        measured: &[Complex32],
        presence: &[Presence],
        model: &[ModelSource],
        work: impl FnOnce(&Self) -> T,
    ) -> T {
        let share = |(antenna, &own): (usize, &Presence)| {
            let (power, blocks) =
                (measured[baseline_index(antenna, antenna)].re, own.shared_with(own) as f32);
            match power > 0.0 && blocks > 0.0 {
                true => Share { power: power / BLOCK_FLUX, blocks, ..Share::default() },
                false => Share::default(),
            }
        };
        SUMS.with_borrow_mut(|sums| {
            sums.antennas = presence.iter().enumerate().map(share).collect();
            sums.baselines.clear();
            let present = Vec::from_iter((0..presence.len()).filter(|&it| sums.antennas[it].blocks > 0.0));
            if present.len() >= FEWEST_ANTENNAS && !model.is_empty() {
                let flux = shared_flux(model, &present);
                let weight =
                    |share: &Share| if share.blocks > 0.0 { share.blocks / share.power } else { 0.0 };
                let weights = Vec::from_iter(sums.antennas.iter().map(weight));
                let squares = weigh(measured, presence, &weights, model, &mut sums.baselines);
                for (share, squares) in
                    sums.antennas.iter_mut().zip(squares).filter(|(it, _)| it.blocks > 0.0)
                {
                    (share.squares, share.terms, share.flux) =
                        (squares, present.len() as f32 - 1.0, flux * share.blocks);
                }
            }
            work(sums)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.baselines.is_empty()
    }

    /// Makes them those of samples that were divided by these factors too.
    pub fn divide(&mut self, factors: &[Complex32]) {
        let (columns, mut baselines) = (Vec::from_iter(in_lanes(factors)), self.baselines.iter_mut());
        for (row, (own, share)) in factors.iter().zip(&mut self.antennas).enumerate() {
            share.power /= own.norm_sqr();
            for (other, run) in columns[..row.div_ceil(LANES)].iter().zip(&mut baselines) {
                for k in 0..LANES {
                    let factor = own.conj() * Complex32::new(other.re[k], other.im[k]);
                    let product = Complex32::new(run.re[k], run.im[k]) * factor;
                    (run.re[k], run.im[k]) = (product.re, product.im);
                    run.power[k] *= factor.norm_sqr();
                }
            }
        }
    }

    pub fn add(&mut self, other: &Self) {
        let sum = |one: Lanes, other: Lanes| from_fn(|k| one[k] + other[k]);
        for (own, other) in self.baselines.iter_mut().zip(&other.baselines) {
            *own = Terms {
                re: sum(own.re, other.re),
                im: sum(own.im, other.im),
                power: sum(own.power, other.power),
            };
        }
        for (own, other) in self.antennas.iter_mut().zip(&other.antennas) {
            *own = Share {
                power: own.power + other.power,
                blocks: own.blocks + other.blocks,
                squares: own.squares + other.squares,
                terms: own.terms + other.terms,
                flux: own.flux + other.flux,
            };
        }
    }

    /// Each antenna's fit, or `None` if it had no block. `priors` are the relative variances of what is known already.
    pub fn fit(&self, priors: &[f32]) -> Vec<Option<Fit>> {
        let unfitted = |share: &Share| {
            let power = share.power / share.blocks;
            (power > 0.0).then_some(Fit { power, ..Fit::NONE })
        };
        let mut fits: Vec<_> = self.antennas.iter().map(unfitted).collect();
        if self.is_empty() {
            return fits;
        }
        let Some(Settled { sums, change, ratios }) = self.settled(priors) else { return fits };
        let present = fits.iter().flatten().count() as f32;
        let keenness = fits
            .iter()
            .zip(&sums)
            .filter_map(|(fit, sum)| Some(quotient(sum).norm_sqr() / fit.as_ref()?.power));
        let keenness = keenness.sum::<f32>() / present;
        for (((fit, sum), share), ratio) in fits.iter_mut().zip(&sums).zip(&self.antennas).zip(ratios) {
            let Some(fit) = fit.as_mut().filter(|_| sum.1 > 0.0) else { continue };
            let (gain, denominator) = (quotient(sum), sum.1);
            // Of an antenna's baselines, the gains use up about two.
            let freedom = share.terms - 2.0 + 1.0 / present;
            fit.misfit = (share.squares - gain.norm_sqr() * denominator).max(0.0) / (freedom * THERMAL);
            let thermal = THERMAL / denominator;
            let own = fit.misfit.max(1.0) * thermal;
            // The sky's share of an antenna's power. That much of the noise goes into the gains, and more baselines
            // don't lessen it. A tie between clusters has it from both.
            let sky = (keenness * share.flux / share.blocks).min(1.0);
            let common = (present - 2.0) * sky;
            let tied = (ratio - 1.0).max(0.0) * (1.0 + common / 2.0) * (1.0 + common / 2.0);
            let shared = if tied > 0.0 { tied * own / gain.norm_sqr() } else { 0.0 };
            let expected = (1.0 - sky) * (1.0 - sky);
            let leverage = ratio.max(1.0) * thermal / gain.norm_sqr().max(thermal);
            let noise = expected * leverage;
            fit.excess = Excess {
                size: fit.misfit * leverage - noise,
                variance: noise * noise / freedom,
                growth: 2.0 * noise / freedom,
            };
            // Phases that scatter about the true one would average to too small a gain.
            fit.gain = if ratio > 2.0 { gain * (1.0 + shared.min(LOOSEST) / 2.0) } else { gain };
            if shared <= LOOSEST {
                fit.variance =
                    own + common * thermal + (shared + STEPS_LEFT * STEPS_LEFT * change) * gain.norm_sqr();
            }
        }
        fits
    }

    fn settled(&self, priors: &[f32]) -> Option<Settled> {
        let start = |share: &Share| Complex32::from((share.power / share.blocks.max(1.0)).sqrt());
        let (mut sums, mut change) = settle(&self.baselines, self.antennas.iter().map(start).collect());
        let Ties { variances, turns } = self.ties(&sums, priors)?;
        let ratios = sums.iter().zip(variances).map(|(sum, variance)| variance as f32 * total_weight(sum));
        let ratios = Vec::from_iter(ratios);
        if let Some(turns) = turns {
            let turned =
                |(sum, turn): (_, Complex64)| quotient(sum) * Complex32::new(turn.re as f32, turn.im as f32);
            (sums, change) = settle(&self.baselines, sums.iter().zip(turns).map(turned).collect());
        }
        Some(Settled { sums, change, ratios })
    }

    /// Each antenna's response over what the model expects, if the `trusted` others' gains are 1, and its
    /// variance. It takes no fit, so it is unbiased however faint the model is.
    pub fn responses(&self, trusted: &[bool]) -> Vec<Option<(Complex32, f32)>> {
        if self.is_empty() {
            return vec![None; trusted.len()];
        }
        let gains = Vec::from_iter(trusted.iter().map(|&is_trusted| Complex32::from(f32::from(is_trusted))));
        let response = |(sum, share): (&(Complex32, f32), &Share)| {
            let common = (share.terms - 1.0) * share.flux / share.power;
            (sum.1 > 0.0).then(|| (quotient(sum), (1.0 + common) * THERMAL / sum.1))
        };
        sum_baselines(&self.baselines, &gains).iter().zip(&self.antennas).map(response).collect()
    }

    /// For two antennas with a baseline: the square of what gains of 1 leave unexplained, and that of the model's
    /// visibility. Noise gives 1 of either.
    pub fn residuals(&self) -> impl Fn(usize, usize) -> Option<(f32, f32)> {
        let starts = row_starts(self.antennas.len());
        move |one, other| {
            let (i, j) = (one.max(other), one.min(other));
            let (run, k) = (self.baselines.get(starts[i] + j / LANES).filter(|_| i != j)?, j % LANES);
            let (power, left) = (run.power[k], Complex32::new(run.re[k] - run.power[k], run.im[k]));
            (power > 0.0).then(|| ((left / power).norm_sqr() * power / THERMAL, power / THERMAL))
        }
    }

    /// The anchor is the antenna that is best known and best fitted, so that it stays in one cluster.
    fn ties(&self, sums: &[(Complex32, f32)], priors: &[f32]) -> Option<Ties> {
        let totals = Vec::from_iter(sums.iter().map(|sum| f64::from(total_weight(sum))));
        let doubt = |antenna: usize| 1.0 / totals[antenna] + f64::from(priors[antenna].min(1.0));
        let fitted = (0..totals.len()).filter(|&antenna| totals[antenna] > 0.0);
        let anchor = fitted.min_by(|&a, &b| doubt(a).total_cmp(&doubt(b)))?;
        let gains =
            Vec::from_iter(sums.iter().map(quotient).map(|it| Complex64::new(it.re.into(), it.im.into())));
        let (starts, unit) = (row_starts(gains.len()), 1.0 / f64::from(THERMAL));
        Some(Ties::new(&totals, anchor, |i, j| {
            let (run, k) = (&self.baselines[starts[i] + j / LANES], j % LANES);
            let both = gains[i].conj() * gains[j];
            Tie {
                product: Complex64::new(run.re[k].into(), run.im[k].into()) * both * unit,
                weight: f64::from(run.power[k]) * both.norm_sqr() * unit,
            }
        }))
    }
}

/// The gain that a numerator and a denominator give.
fn quotient(&(numerator, denominator): &(Complex32, f32)) -> Complex32 {
    if denominator > 0.0 { numerator / denominator } else { Complex32::ZERO }
}

/// One over that gain's relative variance, if the others were exact.
fn total_weight(sum: &(Complex32, f32)) -> f32 {
    quotient(sum).norm_sqr() * sum.1 / THERMAL
}

/// The last round's sums, and the square of the relative change that it made.
fn settle(baselines: &[Terms], mut gains: Vec<Complex32>) -> (Vec<(Complex32, f32)>, f32) {
    let most_rounds = (MOST_BASELINE_ROUNDS / baseline_count(gains.len())).clamp(32, 1000);
    let power = |gains: &[Complex32]| gains.iter().map(Complex32::norm_sqr).sum::<f32>();
    let mut round = 0;
    loop {
        round += 1;
        let sums = sum_baselines(baselines, &gains);
        let improved: Vec<_> = sums.iter().map(quotient).collect();
        let (before, after) = (power(&gains), power(&improved));
        let change =
            gains.iter().zip(&improved).map(|(old, new)| (new - old).norm_sqr()).sum::<f32>() / before;
        if after == 0.0 || round >= FULL_ROUNDS && change < SETTLED || round == most_rounds {
            return (sums, change);
        }
        // Gains that are all too large give ones that are too small by the same factor: take the geometric mean.
        let (scale, stride) = ((before / after).sqrt().sqrt(), if round < FULL_ROUNDS { 1.0 } else { 0.5 });
        gains.iter_mut().zip(improved).for_each(|(gain, new)| *gain += (new * scale - *gain) * stride);
    }
}

fn in_lanes(values: &[Complex32]) -> impl Iterator<Item = Terms> {
    values.chunks(LANES).map(|values| {
        let mut padded = [Complex32::ZERO; LANES];
        padded[..values.len()].copy_from_slice(values);
        Terms { re: padded.map(|z| z.re), im: padded.map(|z| z.im), power: padded.map(|z| z.norm_sqr()) }
    })
}

/// Fills `baselines`, and returns for each antenna the weighted sum of its baselines' `|V|^2 / n`.
fn weigh(
    measured: &[Complex32],
    presence: &[Presence],
    weights: &[f32],
    model: &[ModelSource],
    baselines: &mut Vec<Terms>,
) -> Vec<f32> {
    let runs = presence.len().div_ceil(LANES);
    let columns: Vec<Vec<Terms>> = model.iter().map(|source| in_lanes(&source.voltages).collect()).collect();
    let (mut column_weights, mut squares) = (vec![[0.0; LANES]; runs], vec![[0.0; LANES]; runs]);
    // Neighbours mostly have the same blocks, so their counts are worked out again only when that changes.
    let mut shared = vec![[0.0; LANES]; runs];
    let mut counted = Vec::<(Presence, Vec<Lanes>)>::new();
    baselines.reserve_exact(run_count(presence.len()));
    for (row, &own) in presence.iter().enumerate() {
        let known = counted.iter().position(|(presence, _)| *presence == own).unwrap_or_else(|| {
            for (count, &other) in shared.as_flattened_mut().iter_mut().zip(presence) {
                *count = own.shared_with(other) as f32;
            }
            counted.truncate(LANES);
            counted.push((own, shared.clone()));
            counted.len() - 1
        });
        let mut own_squares = [0.0; LANES];
        for (run, visibility) in in_lanes(&measured[baseline_index(row, 0)..][..row]).enumerate() {
            let [re, im] = predict(model, &columns, row, run);
            let (blocks, weight) =
                (counted[known].1[run], column_weights[run].map(|other| other * weights[row]));
            baselines.push(Terms {
                re: from_fn(|k| weight[k] * (visibility.re[k] * re[k] + visibility.im[k] * im[k])),
                im: from_fn(|k| weight[k] * (visibility.im[k] * re[k] - visibility.re[k] * im[k])),
                power: from_fn(|k| weight[k] * blocks[k] * (re[k] * re[k] + im[k] * im[k])),
            });
            let square: Lanes = from_fn(|k| weight[k] * visibility.power[k] / blocks[k].max(1.0));
            own_squares = from_fn(|k| own_squares[k] + square[k]);
            squares[run] = from_fn(|k| squares[run][k] + square[k]);
        }
        // Until now its weight was 0, which blanks the lanes on and beyond the diagonal.
        column_weights.as_flattened_mut()[row] = weights[row];
        squares.as_flattened_mut()[row] = own_squares.iter().sum();
    }
    squares.into_flattened()
}

/// The model's real and imaginary parts for one run of a row's baselines.
fn predict(model: &[ModelSource], columns: &[Vec<Terms>], row: usize, run: usize) -> [Lanes; 2] {
    let (mut re, mut im) = ([0.0; LANES], [0.0; LANES]);
    for (source, columns) in model.iter().zip(columns) {
        let (own, other) = (source.voltages[row], &columns[run]);
        let kept: Lanes = match source.smears.get(row) {
            Some(own) => {
                from_fn(|k| source.smears.get(run * LANES + k).map_or(0.0, |&other| own.kept(other)))
            }
            None => [1.0; LANES],
        };
        re = from_fn(|k| re[k] + kept[k] * (own.re * other.re[k] + own.im * other.im[k]));
        im = from_fn(|k| im[k] + kept[k] * (own.im * other.re[k] - own.re * other.im[k]));
    }
    [re, im]
}

/// For each antenna, the numerator and the denominator of the gain that fits best while the others are `gains`.
fn sum_baselines(mut baselines: &[Terms], gains: &[Complex32]) -> Vec<(Complex32, f32)> {
    let columns: Vec<Terms> = in_lanes(gains).collect();
    let mut sums = vec![Terms::default(); columns.len()];
    for (row, &gain) in gains.iter().enumerate() {
        let row_baselines = baselines.split_off(..row.div_ceil(LANES)).expect("every row is there");
        let own = add_row(row_baselines, gain, &columns, &mut sums);
        let (sum, lane) = (&mut sums[row / LANES], row % LANES);
        sum.re[lane] += own.re.iter().sum::<f32>();
        sum.im[lane] += own.im.iter().sum::<f32>();
        sum.power[lane] += own.power.iter().sum::<f32>();
    }
    let of_antenna = |antenna: usize| {
        let (sum, lane) = (&sums[antenna / LANES], antenna % LANES);
        (Complex32::new(sum.re[lane], sum.im[lane]), sum.power[lane])
    };
    (0..gains.len()).map(of_antenna).collect()
}

/// Adds a row's baselines to the sums of the antennas in its columns, and returns the sums for its own.
fn add_row(baselines: &[Terms], gain: Complex32, columns: &[Terms], sums: &mut [Terms]) -> Terms {
    let (mut own, power) = (Terms::default(), gain.norm_sqr());
    for ((baseline, other), sum) in baselines.iter().zip(columns).zip(sums) {
        for lane in 0..LANES {
            let (re, im) = (baseline.re[lane], baseline.im[lane]);
            own.re[lane] += re * other.re[lane] - im * other.im[lane];
            own.im[lane] += re * other.im[lane] + im * other.re[lane];
            own.power[lane] += baseline.power[lane] * other.power[lane];
            sum.re[lane] += re * gain.re + im * gain.im;
            sum.im[lane] += re * gain.im - im * gain.re;
            sum.power[lane] += baseline.power[lane] * power;
        }
    }
    own
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_gains_of_any_phase_from_baselines_of_uneven_weight() {
        const ANTENNAS: usize = 45;
        let scattered = |step: f32| (0..ANTENNAS).map(move |n| Complex32::cis(step * (n * n) as f32));
        let model = [(0.7, 300.0), (1.9, 150.0)].map(|(step, size)| ModelSource {
            voltages: scattered(step).map(|v| v * size).collect(),
            smears: Vec::new(),
        });
        let gains: Vec<_> =
            scattered(2.3).enumerate().map(|(n, gain)| gain * (0.5 + n as f32 / 40.0)).collect();
        // Antenna 0 has no block at all, and the others have more patterns than `weigh` remembers.
        let words: Vec<_> = (0..ANTENNAS as u64).map(|n| [n % 20 * 37, n]).collect();
        let presence: Vec<_> = words.iter().map(|words| Presence(words)).collect();
        let pairs = (0..ANTENNAS).flat_map(|i| (0..=i).map(move |j| (i, j)));
        let measured = pairs.map(|(i, j)| {
            let sky: Complex32 =
                model.iter().map(|source| source.voltages[i] * source.voltages[j].conj()).sum();
            gains[i] * gains[j].conj() * sky * presence[i].shared_with(presence[j]) as f32
        });

        let solved =
            Sums::of(&measured.collect::<Vec<_>>(), &presence, &model, |sums| sums.fit(&[1.0; ANTENNAS]));
        assert!(solved[0].is_none());
        let solved: Vec<_> = solved.iter().map(|fit| fit.map_or(Complex32::ZERO, |fit| fit.gain)).collect();
        let turn = Complex32::cis((gains[1] / solved[1]).arg());
        for (solved, gain) in solved.iter().zip(&gains).skip(1) {
            assert!((solved * turn - gain).norm() < 0.01, "{} for {gain}", solved * turn);
        }
    }
}
