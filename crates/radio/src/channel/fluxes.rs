//! Listed sources whose fluxes have changed. That spoils a fit, and is no antenna's fault.
//!
//! With the applied gains held fixed, each source's flux is scaled by a factor of 0 or more, to fit the baselines of
//! solved antennas. Residuals count as in `strays`. In a large array each antenna has some 32 of its baselines in this.
//! The worst twelfth of the antennas is left out, again and again, until no antenna's mean is over 4 and that of all is
//! not over 2. Over half of the antennas must stay, and four at least, with two baselines for each source.
//!
//! A change of all gains would pass for one of all fluxes, but it changes the antennas' own noise too. So the factors
//! are divided by the median change of that. They must leave 16 less in all than that change of the listed fluxes does,
//! and 16 less for each antenna than an empty sky. Antennas may also grow more sensitive at a steady power, so a fifth of the
//! flux must be in sources that have changed by under 14%.
//!
//! The design is explained in `journal/decisions/fluxes-are-fitted-before-antennas-are-blamed.md`.

use kahn_dsp::correlate::baseline_index;
use num_complex::{Complex32, Complex64};

use super::calibration::Integration;
use super::least_squares::THERMAL;
use super::sky_model::ModelSource;
use super::strays::MOST_RESIDUAL;
use crate::median;
use crate::units::BLOCK_FLUX;

const PARTNERS: usize = 32;
const FEWEST_ANTENNAS: usize = 4;
const LEAST_IMPROVEMENT: f64 = 16.0;
const STEADY: f32 = 0.14;
const LEAST_STEADY_SHARE: f32 = 0.2;
const SWEEPS: usize = 100;

/// One block's visibility, and each source's part in the model's, in units of the error.
struct Baseline {
    ends: [usize; 2],
    measured: Complex64,
    sources: Vec<Complex64>,
}

impl Baseline {
    fn residual(&self, factors: &[f64]) -> f64 {
        let model: Complex64 = self.sources.iter().zip(factors).map(|(source, factor)| source * factor).sum();
        (self.measured - model).norm_sqr()
    }
}

/// The model with the fluxes that an integration shows, if other fluxes are what spoils its fit. `usual_powers` are
/// the antennas' calibrated powers under the listed fluxes, where those are known.
pub fn refitted(
    integration: &Integration,
    usual_powers: &[Option<f32>],
    usual_misfit: f32,
) -> Option<Vec<ModelSource>> {
    let &Integration { model, applied, .. } = integration;
    let is_judge = |&at: &usize| applied[at].quality.is_solved() && power(integration, at) > 0.0;
    let mut kept = Vec::from_iter((0..applied.len()).filter(is_judge));
    let (fewest, step) = (FEWEST_ANTENNAS.max(kept.len() / 2 + 1), kept.len().div_ceil(12));
    let mut baselines =
        Vec::from_iter(pairs(&kept).filter_map(|ends| baseline(integration, ends, usual_misfit)));
    let (factors, left) = loop {
        if model.len() < 2 || kept.len() < fewest || baselines.len() < 2 * model.len() {
            return None;
        }
        let factors = best_factors(&baselines, model.len());
        let mut totals = vec![(0.0, 0.0); applied.len()];
        for baseline in &baselines {
            let own = baseline.residual(&factors);
            baseline.ends.iter().for_each(|&end| totals[end] = (totals[end].0 + own, totals[end].1 + 1.0));
        }
        let (mean, left) =
            (|at: usize| totals[at].0 / f64::max(totals[at].1, 1.0), residual(&baselines, &factors));
        if kept.iter().all(|&at| mean(at) <= MOST_RESIDUAL)
            && left <= MOST_RESIDUAL / 2.0 * baselines.len() as f64
        {
            break (factors, left);
        }
        // Among few antennas, a faulty one pulls the factors so far that a sound one may seem the worst.
        let gain_without = |at: usize| {
            let others = baselines.iter().filter(|baseline| !baseline.ends.contains(&at));
            left - residual(others.clone(), &best_factors(others, model.len()))
        };
        let mut ranked =
            Vec::from_iter(kept.iter().map(|&at| (if step == 1 { gain_without(at) } else { mean(at) }, at)));
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        let left_out = Vec::from_iter(ranked[..step].iter().map(|&(_, at)| at));
        kept.retain(|at| !left_out.contains(at));
        baselines.retain(|baseline| !baseline.ends.iter().any(|end| left_out.contains(end)));
    };

    let fluxes = || model.iter().map(|source| source.voltages[0].norm_sqr() / BLOCK_FLUX);
    let [listed, found]: [f32; 2] =
        [fluxes().sum(), fluxes().zip(&factors).map(|(flux, &factor)| flux * factor as f32).sum()];
    let change = |&at: &usize| {
        let usual = usual_powers[at].filter(|&usual| usual > listed)?;
        Some((power(integration, at) - found) / (usual - listed))
    };
    let level = median(&mut Vec::from_iter(kept.iter().filter_map(change))).filter(|&level| level > 0.0)?;
    let [with_listed, with_none] =
        [level.into(), 0.0].map(|factor| residual(&baselines, &vec![factor; model.len()]));
    if with_listed < left + LEAST_IMPROVEMENT || with_none < left + LEAST_IMPROVEMENT * kept.len() as f64 {
        return None;
    }
    let is_steady = |(_, factor): &(f32, &f64)| (**factor as f32 / level - 1.0).abs() <= STEADY;
    let steady: f32 =
        fluxes().zip(&factors).filter(is_steady).map(|(flux, &factor)| flux * factor as f32).sum();
    if steady < LEAST_STEADY_SHARE * found {
        return None;
    }
    let scaled = |(source, factor): (&ModelSource, f64)| ModelSource {
        voltages: source.voltages.iter().map(|voltage| voltage * (factor as f32 / level).sqrt()).collect(),
        smears: source.smears.clone(),
    };
    Some(model.iter().zip(factors).map(scaled).collect())
}

/// An antenna's calibrated power, or 0 if it had no block.
fn power(&Integration { measured, presence, .. }: &Integration, at: usize) -> f32 {
    measured[baseline_index(at, at)].re / (BLOCK_FLUX * presence[at].shared_with(presence[at]).max(1) as f32)
}

/// Each antenna with about [`PARTNERS`] others, the higher first.
fn pairs(antennas: &[usize]) -> impl Iterator<Item = [usize; 2]> {
    let count = antennas.len();
    (1..=count / 2).step_by((count / PARTNERS).max(1)).flat_map(move |apart| {
        (0..if 2 * apart == count { apart } else { count }).map(move |place| {
            let (one, other) = (antennas[place], antennas[(place + apart) % count]);
            [one.max(other), one.min(other)]
        })
    })
}

fn baseline(integration: &Integration, ends @ [i, j]: [usize; 2], usual_misfit: f32) -> Option<Baseline> {
    let &Integration { measured, presence, model, applied, .. } = integration;
    let blocks = Some(presence[i].shared_with(presence[j]) as f32).filter(|&blocks| blocks > 0.0)?;
    let measured = measured[baseline_index(i, j)] / blocks;
    let stated: f32 = ends.iter().map(|&at| applied[at].quality.error * applied[at].quality.error).sum();
    let noise = usual_misfit * THERMAL * power(integration, i) * power(integration, j) / blocks;
    let error = (noise + measured.norm_sqr() * stated).sqrt();
    let in_errors = |value: Complex32| Complex64::new(value.re.into(), value.im.into()) / f64::from(error);
    let sources = model.iter().map(|source| in_errors(source.visibility(i, j))).collect();
    Some(Baseline { ends, measured: in_errors(measured), sources })
}

fn residual<'a>(baselines: impl IntoIterator<Item = &'a Baseline>, factors: &[f64]) -> f64 {
    baselines.into_iter().map(|baseline| baseline.residual(factors)).sum()
}

/// By least squares, one source at a time, so that none gets below 0.
fn best_factors<'a>(baselines: impl IntoIterator<Item = &'a Baseline>, count: usize) -> Vec<f64> {
    let (mut overlaps, mut seen) = (vec![vec![0.0; count]; count], vec![0.0; count]);
    for Baseline { measured, sources, .. } in baselines {
        for ((own, overlaps), seen) in sources.iter().zip(&mut overlaps).zip(&mut seen) {
            *seen += (measured * own.conj()).re;
            overlaps.iter_mut().zip(sources).for_each(|(sum, other)| *sum += (other * own.conj()).re);
        }
    }
    let mut factors = vec![1.0; count];
    for at in (0..count).cycle().take(SWEEPS * count).filter(|&at| overlaps[at][at] > 0.0) {
        let explained: f64 =
            overlaps[at].iter().zip(&factors).map(|(overlap, factor)| overlap * factor).sum();
        factors[at] = f64::max(factors[at] + (seen[at] - explained) / overlaps[at][at], 0.0);
    }
    factors
}
