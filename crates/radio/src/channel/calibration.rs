//! One polarisation of one channel, from its visibilities to what is known of its gains.
//!
//! **Faint calibrators.** Until three usable fits have a relative variance of 0.02 or less, the sums of one
//! integration after another are added up and fitted together, for at most 300 s. An integration whose median
//! misfit is over 4 is fitted alone. An array of over 128 antennas keeps no such sums, unless the model has a
//! source that is faint enough to need them.
//!
//! **A sky that changes.** Where the median misfit is over 4 and other `fluxes` explain that, the applied gains are
//! judged against those. They get no bounds, and no fit is taken in.
//!
//! **An antenna that stands out** is a stray even if the fit is not spoilt: its misfit is over four times the median, and
//! its own gain leaves its baselines over 14% off.
//!
//! **Emission that the model lacks** is [weighed down](super::least_squares::taper) first, under rules 2. The 4 above
//! then counts in units of the last misfit that was taken in, and so do the checks' variances.
//!
//! # How well the errors are stated
//!
//! Over random arrays of 6 to 11 antennas (`cargo test -p kahn-radio calibration -- --nocapture`):
//!
//! | night | has weight | true errors over the bounds | over the forecasts |
//! | --- | --- | --- | --- |
//! | quiet | 100% | 0.17 | 0.7 |
//! | one antenna jumps by up to 11°, every 20 integrations | 99.5% | 0.24 | 1.2 |
//! | half the array jumps by up to 23°, as often | 94% | 0.34 | 1.5 |
//! | all drift by up to 0.6° an integration | 99.7% | 0.32 | 1.0 |
//! | drifts of up to 2.3° swing to and fro | 98% | 0.45 | 1.2 |
//! | such drifts set in suddenly | 96% | 0.39 | 1.8 |
//! | an unlisted source has up to 0.3 of the calibrator's flux, in one channel | 67% | 0.48 | 1.1 |

use kahn_process::prelude::*;
use num_complex::Complex32;

use super::band_check::Check;
use super::estimates::{Estimates, GOOD, is_usable};
use super::fluxes::refitted;
use super::hindsight::{doubtful_gains, wrong_gains};
use super::least_squares::taper::Tapered;
use super::least_squares::{FEWEST_ANTENNAS, Fit, Sums};
use super::presence::Presence;
use super::sky_model::ModelSource;
use super::solution::Solution;
use super::strays::strays;
use crate::elements::Cf32;
use crate::median;
use crate::sky::Position;

/// A fit is ripe once enough antennas have this relative variance: an error of 14%. Among noisier fits, only those that
/// chance has made too large would seem usable.
pub const RIPE: f32 = 0.02;

/// With a misfit over this, what spoils a fit is not noise, and would not average down.
const SPOILT: f32 = 4.0;

/// Gains drift too far in more seconds than this for a longer sum to help.
const LONGEST_POOL: f32 = 300.0;

/// The integrations since the last ripe fit, summed.
#[derive(Serialize, Deserialize)]
struct Pool {
    sums: Sums,
    /// The gains that the sums are divided by.
    applied: Token<Cf32>,
    seconds: f32,
}

/// One integration of one polarisation.
pub struct Integration<'a> {
    pub measured: &'a [Complex32],
    pub presence: &'a [Presence<'a>],
    pub model: &'a [ModelSource],
    pub positions: &'a [Position],
    pub applied: &'a [Solution],
    pub seconds: f32,
}

/// What an integration's own fit says of the applied gains.
struct Verdicts {
    is_spoilt: bool,
    /// For each antenna, whether it is wrong, doubtful and a stray.
    wrong: [Vec<bool>; 3],
    responses: Vec<Option<(Complex32, f32)>>,
}

impl Verdicts {
    fn of(sums: &Sums, applied: &[Solution], fits: &[Option<Fit>], usual_misfit: f32, rules: usize) -> Self {
        let mut misfits = Vec::from_iter(fits.iter().flatten().map(|fit| fit.misfit));
        let middle = median(&mut misfits).unwrap_or_default();
        // A real sky always has more than the model, and only what is new is a sign of trouble.
        let noise = if rules >= 2 { usual_misfit } else { 1.0 };
        let is_spoilt = middle > SPOILT * noise;
        let mut strays =
            if middle > SPOILT { strays(sums, applied, usual_misfit) } else { vec![false; fits.len()] };
        // In a large array, a few such antennas hardly show in the others' misfits.
        let stands_out = |fit: &Fit| {
            fit.misfit > SPOILT * middle.max(1.0)
                && fit.excess.size * (misfits.len() as f32 - 2.0) > 2.0 * GOOD
        };
        for (is_stray, fit) in strays.iter_mut().zip(fits).filter(|_| rules >= 1) {
            *is_stray |= fit.as_ref().is_some_and(stands_out);
        }
        let wrong = [wrong_gains(applied, fits), doubtful_gains(applied, fits), strays];
        let trusted =
            |(solution, is_off): (&Solution, &bool)| solution.quality.is_solved() && !is_spoilt && !is_off;
        let mut responses = sums.responses(&Vec::from_iter(applied.iter().zip(&wrong[1]).map(trusted)));
        responses.iter_mut().flatten().for_each(|(_, variance)| *variance *= noise);
        Self { is_spoilt, wrong, responses }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Calibration {
    pub estimates: Estimates,
    pool: Option<Pool>,
}

impl Calibration {
    /// Takes in an integration, and tells for each antenna the [`Solution::was_wrong`] of its applied gain, with
    /// what the band's check needs. If it `may_pool`, one that is too noisy is summed with the next ones first. `rules`
    /// are the [solver's](super::solver::Solver::rules).
    pub fn update(&mut self, integration: &Integration, may_pool: bool, rules: usize) -> Vec<(u8, Check)> {
        let &Integration { measured, presence, model, positions, applied, seconds } = integration;
        let gains = Vec::from_iter(applied.iter().map(|solution| solution.gain));
        self.estimates.pass(presence.iter().map(|&own| own.shared_with(own) > 0), seconds);
        let priors = self.estimates.variances();
        let fit = |sums: &Sums| {
            let fits = sums.fit(&priors).into_iter().zip(&gains);
            Vec::from_iter(fits.map(|(fit, &gain)| fit.map(|fit| fit.before(gain))))
        };
        if let Some(pool) = &mut self.pool {
            pool.seconds += seconds;
        }
        let (usual_powers, usual_misfit) = (self.estimates.powers(), self.estimates.usual_misfit());
        let judge =
            |sums: &Sums, fits: &[Option<Fit>]| Verdicts::of(sums, applied, fits, usual_misfit, rules);
        let taper =
            |sums: &Sums| (rules >= 2).then(|| sums.tapered(positions, &priors, SPOILT * usual_misfit));
        let mut changed = None;
        let mut verdicts = Sums::of(measured, presence, model, |sums| {
            let tapered = taper(sums);
            let sums = tapered.as_ref().map_or(sums, |it| &it.sums);
            let own = fit(sums);
            let take_in = |estimates: &mut Estimates, fits: Vec<_>, seconds| {
                let leaks = tapered.as_ref().map(|tapered| leaks(tapered, &fits));
                estimates.take_in(fits, leaks.as_deref(), seconds)
            };
            let verdicts = judge(sums, &own);
            if verdicts.is_spoilt && rules >= 1 {
                changed = refitted(integration, &usual_powers, usual_misfit);
                if changed.is_some() {
                    self.estimates.ignore(seconds);
                    return verdicts;
                }
            }
            if !may_pool || verdicts.is_spoilt || sums.is_empty() || self.pool.is_none() && is_ripe(&own) {
                self.pool.take_if(|pool| pool.seconds >= LONGEST_POOL);
                if take_in(&mut self.estimates, own, seconds) {
                    self.pool = None;
                }
                return verdicts;
            }
            let applied = Token::from_slice(bytemuck::cast_slice(&gains));
            let (pool, fits) = match self.pool.take() {
                None => (Pool { sums: sums.clone(), applied, seconds }, own),
                Some(mut pool) => {
                    let change = gains.iter().zip(pool.applied.iter()).map(|(new, old)| new / old.0);
                    pool.sums.divide(&Vec::from_iter(change));
                    pool.sums.add(sums);
                    let fits = fit(&pool.sums);
                    (Pool { applied, ..pool }, fits)
                }
            };
            if is_ripe(&fits) || pool.seconds >= LONGEST_POOL {
                take_in(&mut self.estimates, fits, pool.seconds);
            } else {
                self.pool = Some(pool);
            }
            verdicts
        });
        if let Some(model) = changed {
            // The other fluxes rest on the applied gains, so they cannot bound those gains' errors.
            verdicts.wrong = Sums::of(measured, presence, &model, |sums| {
                let tapered = taper(sums);
                let sums = tapered.as_ref().map_or(sums, |it| &it.sums);
                judge(sums, &fit(sums)).wrong
            });
        }
        let Verdicts { wrong, responses, .. } = verdicts;
        let checks = responses.into_iter().zip(applied).zip(self.estimates.are_fresh()).map(
            |((response, applied), is_fresh)| {
                let stated = applied.quality.error * applied.quality.error;
                let response = response.filter(|_| applied.quality.is_solved());
                Check::new(response.map(|(ratio, variance)| (ratio, variance + stated)), is_fresh)
            },
        );
        let [is_wrong, is_off, is_stray] = wrong;
        let verdict = |at: usize| match is_wrong[at] {
            false if is_off[at] || is_stray[at] => Solution::IN_DOUBT,
            is_wrong => is_wrong.into(),
        };
        (0..applied.len()).map(verdict).zip(checks).collect()
    }
}

/// The relative variance that each gain has from the emission that was weighed down. It does not average down.
fn leaks(tapered: &Tapered, fits: &[Option<Fit>]) -> Vec<f32> {
    let leak = |(leak, fit): (&f32, &Option<Fit>)| leak * fit.map_or(0.0, |it| it.excess.noise());
    tapered.leaks.iter().zip(fits).map(leak).collect()
}

fn is_ripe(fits: &[Option<Fit>]) -> bool {
    let ripe = fits.iter().flatten().filter(|fit| is_usable(fit) && fit.relative_variance() <= RIPE);
    ripe.count() >= FEWEST_ANTENNAS
}

#[cfg(test)]
mod tests;
