//! What is known of one channel's gains, and how an integration's fit adds to it.
//!
//! The solver keeps a gain and a variance for each antenna. A gain that was usable at its last fit is
//! *known*, and one whose error was up to 10% is *good*. An antenna that has had no block for 60 s becomes
//! unknown. A given gain that is not held starts as a good one of 1, with an error of 2%. For drift, a gain's relative variance grows by 1e-5 a second, and by `(0.001 t)^2` after `t`
//! seconds with no fit.
//!
//! 1. With under three usable fits, all are ignored.
//! 2. So are those that interference has disturbed, for up to 300 s in a row. Either the usable fits' median
//!    misfit is over 4, and over four times that of the last ones taken in. Or the antennas' median power has
//!    risen, while `|gain| / sqrt(power)` has risen by 2% and two standard errors in the median.
//! 3. The fits are turned by the phase that best matches the known gains, in which an antenna `s` variances
//!    off counts `1 / ((16 + s) * relative variance)`.
//! 4. Every fit counts, usable or not. A known gain follows it as told in `drift`. Into any other it is
//!    averaged by their variances, but it takes the gain's place if it is four standard errors away, or if
//!    the sum of such distances, in which each earlier one counts 0.8 of the next, is four of its own
//!    standard errors.
//! 5. Y is turned to hold its phase from X. Each antenna with two good gains is compared with the phase that
//!    it first had, and the mean is held of those within four standard errors of the median. Any other counts
//!    from where it now is.
//! 6. The gains of both polarisations are turned together, by the phase that makes the sum of the known ones
//!    real and positive. Each polarisation's first fits start that way.
//!
//! | estimate | saved gain | weight | beam weight |
//! | --- | --- | --- | --- |
//! | good | the estimate | 1 | by noise |
//! | known, and within two standard errors of 1 | 1, with the distance added to its error | 1 | 256 |
//! | otherwise known | the estimate | 0 | by noise |
//! | unknown, where another antenna's is good | 1 | 0 | 0 |
//! | unknown, where none is good | 1 | 1 | 256 |
//!
//! While step 2 ignores fits, or if given gains are held, a gain that was wrong, doubtful or a stray is saved with an infinite error, and
//! with a beam weight of 0 if such gains are under half of those in the beams. It is judged again in each
//! integration. In channel 0 the weight is always 0. By noise means
//! `round(256 * min(1, 1.25 * median / noise))`, where an antenna's noise is its calibrated power.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::drift::Drift;
use super::excess::Excess;
use super::least_squares::{FEWEST_ANTENNAS, Fit};
use super::solution::Solution;
use crate::elements::Quality;
use crate::median;
use crate::units::{MOST_POWER, SOLUTION_DELAY};

/// A gain is good once its relative variance is this low: an error of 10%.
pub const GOOD: f32 = Quality::GOOD_ERROR * Quality::GOOD_ERROR;

/// A fit with more than this (an error of 25%) may have found a pattern in the noise, and proves nothing by itself.
const USABLE: f32 = 0.0625;

/// The relative variance that a gain's drift is taken to add in a second: 1% in 10 s.
const DRIFT: f32 = 1e-5;

/// While nothing measures a gain, it is taken to go on drifting one way, by this share of itself in a second.
const STEADY_DRIFT: f32 = 1e-3;

/// How much of a gain's earlier surprises is remembered at each fit.
const MEMORY: f32 = 0.8;

/// Gains that differ by more than this many variances, or four standard errors, are not the same.
pub const JUMP: f32 = 16.0;

/// An antenna that has been silent for this many seconds may come back with any gain.
const LONGEST_ABSENCE: f32 = 60.0;

/// What has looked like interference for this many seconds is taken for the sky.
const LONGEST_DOUBT: f32 = 300.0;

/// An antenna with up to this times the usual noise has full weight in the beams.
const ORDINARY_NOISE: f32 = 1.25;

/// One antenna's gain: from all its fits, since choosing among them would bias it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Estimate {
    gain: Complex32,
    /// When it was last fitted.
    variance: f32,
    /// The latest fits' distances from it, in standard errors. They add up after a jump that none of them shows alone.
    trend: Complex32,
    /// The antenna's power before calibration, when its gain was last fitted, or 0 if it has only been given.
    power: f32,
    /// Seconds since it last had a block, and a fit.
    absence: f32,
    age: f32,
    excess: Excess,
    drift: Drift,
}

impl Element for Estimate {
    const TYPE: &'static str = "estimate";
}

impl Estimate {
    const UNKNOWN: Self = Self {
        gain: Complex32::ZERO,
        variance: f32::INFINITY,
        trend: Complex32::ZERO,
        power: 0.0,
        absence: 0.0,
        age: 0.0,
        excess: Excess::NONE,
        drift: Drift::NONE,
    };

    fn is_known(&self) -> bool {
        is_usable(&Fit { gain: self.gain, variance: self.variance, power: self.power, ..Fit::NONE })
    }

    /// When it was last fitted.
    fn was_good(&self) -> bool {
        self.is_known() && self.variance <= GOOD * self.gain.norm_sqr()
    }

    /// Its variance now, if the last `measured` seconds are those of a fit.
    fn variance_now(&self, measured: f32) -> f32 {
        self.variance + unmeasured_drift(self.age, measured) * self.gain.norm_sqr()
    }

    /// The antenna's power after calibration, in which the sky has the model's strength.
    fn noise(&self) -> f32 {
        self.power / self.gain.norm_sqr()
    }

    /// The distance to a fit, in standard errors.
    fn surprise(&self, fit: &Fit, seconds: f32) -> Complex32 {
        (fit.gain - self.gain) / (self.variance_now(seconds) + fit.variance).sqrt()
    }

    /// See [`Drift::follow`].
    fn follow(&self, ahead: f32, unmeasured: f32) -> (Complex32, f32) {
        self.drift.follow(self.gain, self.variance, ahead, unmeasured)
    }

    /// The same, moved along its drift to the middle of a fit of the last so many seconds.
    fn during(&self, seconds: f32) -> Self {
        let (gain, variance) = self.follow(self.age - seconds / 2.0, 0.0);
        Self { gain, variance: self.variance + variance * gain.norm_sqr(), ..*self }
    }

    fn take_in(&mut self, fit: &Fit, seconds: f32) {
        if self.is_known() && self.drift.is_followed() {
            let wander = self.variance_now(seconds) - self.variance;
            (self.gain, self.variance) = self.drift.take_in(fit, seconds, self.age, wander);
            self.excess.take_in(fit.excess, (self.variance / fit.variance).min(1.0));
            (self.trend, self.power, self.age) = (Complex32::ZERO, fit.power, 0.0);
        } else {
            self.average(fit, seconds);
            self.drift = Drift::new(self.gain, self.variance, seconds);
        }
        if !self.is_known() {
            self.drift = Drift::NONE;
        }
    }

    /// Takes in a fit while too little is known to follow a drift.
    fn average(&mut self, fit: &Fit, seconds: f32) {
        let (variance, surprise) = (self.variance_now(seconds), self.surprise(fit, seconds));
        self.trend = self.trend * MEMORY + surprise;
        let has_jumped = surprise.norm_sqr().max(self.trend.norm_sqr() * (1.0 - MEMORY * MEMORY)) > JUMP;
        if variance.is_infinite() || has_jumped {
            (self.gain, self.variance, self.trend) = (fit.gain, fit.variance, Complex32::ZERO);
            self.excess = fit.excess;
        } else {
            let share = variance / (variance + fit.variance);
            self.gain += (fit.gain - self.gain) * share;
            self.variance = fit.variance * share;
            self.excess.take_in(fit.excess, share);
        }
        (self.power, self.age) = (fit.power, 0.0);
    }
}

/// The relative variance that a gain has gained in `age` seconds, of which the last `measured` are those of a fit.
pub fn unmeasured_drift(age: f32, measured: f32) -> f32 {
    let steady = STEADY_DRIFT * (age - measured).max(0.0);
    DRIFT * age + steady * steady
}

/// A gain that would make the antenna's noise saturate is of no use either.
pub fn is_usable(fit: &Fit) -> bool {
    let power = fit.gain.norm_sqr();
    fit.variance <= USABLE * power && fit.power <= 0.8 * MOST_POWER * power
}

/// What is kept of the last fit that was taken in.
#[derive(Default, Serialize, Deserialize)]
enum Last {
    #[default]
    Nothing,
    Misfit(f32),
    /// Also the relative variance that each gain has from emission on baselines that were weighed down.
    Tapered(f32, Token<f32>),
}

impl Last {
    fn misfit(&self) -> Option<f32> {
        match *self {
            Self::Nothing => None,
            Self::Misfit(misfit) | Self::Tapered(misfit, _) => Some(misfit),
        }
    }
}

/// One channel's gains.
#[derive(Default, Serialize, Deserialize)]
pub struct Estimates {
    antennas: Token<Estimate>,
    last: Last,
    /// Seconds of fits in a row that have been taken for interference.
    doubt: f32,
    /// Those of an integration.
    seconds: f32,
}

impl Estimates {
    /// Starts from gains of 1 with this error, for the antennas that `have` one.
    pub fn start_from_ones(&mut self, have: impl Iterator<Item = bool>, error: f32) {
        let one = Estimate { gain: Complex32::ONE, variance: error * error, ..Estimate::UNKNOWN };
        self.antennas =
            Token::from_slice(&Vec::from_iter(have.map(|has| if has { one } else { Estimate::UNKNOWN })));
    }

    /// Lets the seconds of an integration go by, in which these antennas had a block.
    pub fn pass(&mut self, present: impl ExactSizeIterator<Item = bool>, seconds: f32) {
        self.seconds = seconds;
        if self.antennas.is_empty() {
            self.antennas = Token::repeat_with(present.len(), || Estimate::UNKNOWN);
        }
        for (estimate, is_present) in self.antennas.make_mut().iter_mut().zip(present) {
            estimate.age += seconds;
            estimate.absence = if is_present { 0.0 } else { estimate.absence + seconds };
            if estimate.absence > LONGEST_ABSENCE {
                estimate.variance = f32::INFINITY;
            }
        }
    }

    /// The gain that is to be applied, and what its drift adds to its relative variance.
    fn coming(&self, estimate: &Estimate) -> (Complex32, f32) {
        estimate.follow((SOLUTION_DELAY as f32 - 0.5) * self.seconds, estimate.age)
    }

    /// Each gain's relative variance.
    pub fn variances(&self) -> Vec<f32> {
        self.antennas.iter().map(|estimate| estimate.variance_now(0.0) / estimate.gain.norm_sqr()).collect()
    }

    /// Each antenna's calibrated power at its last fit, if that gave a good gain.
    pub fn powers(&self) -> Vec<Option<f32>> {
        self.antennas.iter().map(|it| (it.was_good() && it.power > 0.0).then(|| it.noise())).collect()
    }

    /// Takes in the fits of the last so many seconds, and tells whether they were of use. An antenna that had no block
    /// has `None`. `leaks` are the relative variances that [tapered](super::least_squares::taper) fits have in common.
    pub fn take_in(&mut self, mut fits: Vec<Option<Fit>>, leaks: Option<&[f32]>, seconds: f32) -> bool {
        let mut misfits: Vec<_> =
            fits.iter().flatten().filter(|fit| is_usable(fit)).map(|fit| fit.misfit).collect();
        let Some(misfit) = median(&mut misfits).filter(|_| misfits.len() >= FEWEST_ANTENNAS) else {
            return false;
        };
        if self.doubt < LONGEST_DOUBT && self.is_disturbed(&fits, misfit, seconds) {
            self.ignore(seconds);
            return false;
        }
        self.doubt = 0.0;
        self.last = leaks.map_or(Last::Misfit(misfit), |leaks| {
            let leak = |at: usize| match fits[at].is_some_and(|fit| fit.variance.is_finite()) {
                true => leaks[at],
                false => self.leak(at),
            };
            Last::Tapered(misfit, Token::from_slice(&Vec::from_iter((0..fits.len()).map(leak))))
        });

        let turn = self.turn_to_match(&fits, seconds).unwrap_or_else(|| {
            // With no known antenna in common, nothing ties the old phases to the new. They are only kept near.
            self.antennas.make_mut().iter_mut().for_each(|estimate| estimate.variance = f32::INFINITY);
            let usable = || {
                self.antennas.iter().zip(&fits).filter_map(|(old, fit)| Some((old, fit.filter(is_usable)?)))
            };
            let turn = phase_of(usable().map(|(old, fit)| old.gain * fit.gain.conj()).sum());
            turn.or(phase_of(usable().map(|(_, fit)| fit.gain.conj()).sum())).unwrap_or(Complex32::ONE)
        });
        for (estimate, fit) in self.antennas.make_mut().iter_mut().zip(&mut fits) {
            if let Some(fit) = fit.as_mut().filter(|fit| fit.variance.is_finite()) {
                fit.gain *= turn;
                estimate.take_in(fit, seconds);
            }
        }
        true
    }

    fn leak(&self, antenna: usize) -> f32 {
        if let Last::Tapered(_, leaks) = &self.last { leaks[antenna] } else { 0.0 }
    }

    /// Passes over the fits of the last so many seconds.
    pub fn ignore(&mut self, seconds: f32) {
        self.doubt += seconds;
    }

    /// Visibilities cannot show a phase that all inputs share. It is chosen to make the sum of the known gains real. The
    /// polarisations turn together, which keeps the phase between them.
    pub fn choose_phase(polarisations: &mut [&mut Self]) {
        let all = polarisations.iter().flat_map(|own| own.antennas.iter().map(move |it| (own, it)));
        let sum = all.filter(|(_, it)| it.is_known()).map(|(own, it)| own.coming(it).0).sum();
        let Some(turn) = phase_of(sum).map(|phase| phase.conj()) else { return };
        polarisations.iter_mut().for_each(|estimates| estimates.turn(turn));
    }

    /// For each gain, whether it has taken in a fit since time last passed.
    pub fn are_fresh(&self) -> impl Iterator<Item = bool> {
        self.antennas.iter().map(|estimate| estimate.age == 0.0)
    }

    /// Each good gain, with its relative variance.
    pub fn good_gains(&self) -> impl Iterator<Item = Option<(Complex32, f32)>> {
        let gain = |it: &Estimate| {
            let (gain, of_drift) = self.coming(it);
            (gain, it.variance_now(0.0) / it.gain.norm_sqr() + of_drift)
        };
        self.antennas.iter().map(move |estimate| estimate.was_good().then(|| gain(estimate)))
    }

    pub fn turn(&mut self, turn: Complex32) {
        for estimate in self.antennas.make_mut() {
            (estimate.gain, estimate.trend) = (estimate.gain * turn, estimate.trend * turn);
            estimate.drift.turn(turn);
        }
    }

    /// The antennas that have both a gain and a usable fit.
    fn pairs<'a>(&'a self, fits: &'a [Option<Fit>]) -> impl Iterator<Item = (&'a Estimate, &'a Fit)> {
        let pairs =
            self.antennas.iter().zip(fits).filter_map(|(estimate, fit)| Some((estimate, fit.as_ref()?)));
        pairs.filter(|(estimate, fit)| estimate.is_known() && is_usable(fit))
    }

    /// What fits have lately left unexplained, and at least what noise does.
    pub fn usual_misfit(&self) -> f32 {
        self.last.misfit().unwrap_or_default().max(1.0)
    }

    /// While fits are ignored, or if the gains `are_held`, these solutions know nothing of what has cast doubt on their
    /// gains. So their errors become unknown, and they leave the beams unless half of the array would.
    pub fn withdraw_doubted(&self, solutions: &mut [Solution], are_held: bool) {
        if self.doubt == 0.0 && !are_held {
            return;
        }
        let present = solutions.iter().zip(self.antennas.iter()).filter(|(_, own)| own.absence == 0.0);
        let (sound, doubted): (Vec<_>, Vec<_>) =
            present.filter(|(it, _)| it.quality.beam_weight > 0).partition(|(it, _)| it.was_wrong == 0);
        let are_few = doubted.len() < sound.len();
        for Solution { quality, .. } in solutions.iter_mut().filter(|it| it.was_wrong > 0) {
            quality.error = f32::INFINITY;
            quality.beam_weight *= u16::from(!are_few);
        }
    }

    /// Whether the antennas share a signal that the model lacks. Either it spoils the fit, or it passes for more of
    /// the sources, and then the antennas seem to have become both louder and more sensitive.
    fn is_disturbed(&self, fits: &[Option<Fit>], misfit: f32, seconds: f32) -> bool {
        let usual = |of: &dyn Fn(&Estimate, &Fit) -> f32| {
            let fitted = self.pairs(fits).filter(|(estimate, _)| estimate.power > 0.0);
            median(&mut fitted.map(|(estimate, fit)| of(estimate, fit)).collect::<Vec<_>>())
        };
        let Some(loudness) = usual(&|estimate, fit| fit.power / estimate.power) else { return false };
        let amplitude = |estimate: &Estimate, fit: &Fit| {
            let excess = (estimate.noise() * fit.gain.norm_sqr() / fit.power).sqrt() - 1.02;
            excess
                / (estimate.variance_now(seconds) / estimate.gain.norm_sqr() + fit.relative_variance()).sqrt()
        };
        self.last.misfit().is_some_and(|usual| misfit > 4.0 * usual.max(1.0))
            || loudness > 1.0 && usual(&amplitude).is_some_and(|errors| errors > 2.0)
    }

    /// The phase that brings the fits nearest to the known gains. An antenna that has jumped has little say.
    fn turn_to_match(&self, fits: &[Option<Fit>], seconds: f32) -> Option<Complex32> {
        let pairs = Vec::from_iter(self.pairs(fits).map(|(estimate, fit)| (estimate.during(seconds), fit)));
        let improve = |turn: Option<Complex32>| {
            let pull = |&(estimate, fit): &(Estimate, &Fit)| {
                let turned = turn.map(|turn| Fit { gain: fit.gain * turn, ..*fit });
                let surprise = turned.map_or(0.0, |fit| estimate.surprise(&fit, seconds).norm_sqr());
                let variance =
                    estimate.variance_now(seconds) / estimate.gain.norm_sqr() + fit.relative_variance();
                phase_of(estimate.gain * fit.gain.conj()).unwrap_or_default() / ((JUMP + surprise) * variance)
            };
            phase_of(pairs.iter().map(pull).sum())
        };
        (0..4).fold(None, |turn, _| improve(turn))
    }

    /// What to apply. Until a channel has had a good gain nothing is known against any antenna, and all keep their weight.
    /// So does a gain that has only grown old, since it is still the best that there is, and its error tells.
    pub fn solutions(&self) -> Vec<Solution> {
        let is_calibrated = self.antennas.iter().any(Estimate::was_good);
        let known = self.antennas.iter().filter(|estimate| estimate.is_known() && estimate.power > 0.0);
        let excesses = Vec::from_iter(known.clone().map(|estimate| estimate.excess));
        let (even, by_noise) = match self.last {
            Last::Tapered(..) => (0.0, Excess::shared_by_noise(&excesses)),
            _ => (Excess::shared(&excesses), 0.0),
        };
        let usual_noise = median(&mut known.map(Estimate::noise).collect::<Vec<_>>()).unwrap_or_default();
        let solution = |(antenna, estimate): (usize, &Estimate)| {
            let (gain, of_drift) = self.coming(estimate);
            let shared = even + by_noise * estimate.excess.noise();
            let bias = estimate.excess.bias(shared) + self.leak(antenna) + of_drift;
            let variance = estimate.variance_now(0.0) + bias * estimate.gain.norm_sqr();
            let distance = (estimate.gain - 1.0).norm_sqr();
            if !estimate.is_known() {
                let (weight, beam_weight) =
                    if is_calibrated { (0, 0) } else { (1, Quality::FULL_BEAM_WEIGHT) };
                Solution {
                    quality: Quality { weight, beam_weight, ..Solution::NONE.quality },
                    ..Solution::NONE
                }
            } else if !estimate.was_good() && distance <= 4.0 * estimate.variance {
                // A poor gain that may well be 1 would only add its noise.
                let error = ((variance + distance) / estimate.gain.norm_sqr()).sqrt();
                Solution { quality: Quality { error, ..Solution::NONE.quality }, ..Solution::NONE }
            } else {
                let most = ORDINARY_NOISE * usual_noise;
                let share = if estimate.noise() > most { most / estimate.noise() } else { 1.0 };
                let beam_weight = (share * f32::from(Quality::FULL_BEAM_WEIGHT) + 0.5) as u16;
                let error = (variance / estimate.gain.norm_sqr()).sqrt();
                Solution {
                    gain,
                    quality: Quality { error, weight: estimate.was_good().into(), beam_weight },
                    ..Solution::NONE
                }
            }
        };
        self.antennas.iter().enumerate().map(solution).collect()
    }
}

pub fn phase_of(value: Complex32) -> Option<Complex32> {
    (value.norm_sqr() > 0.0).then(|| value / value.norm_sqr().sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::cross_phase::CrossPhase;

    const GAINS: [Complex32; 4] = [
        Complex32::new(1.0, 0.5),
        Complex32::new(1.0, -0.5),
        Complex32::new(0.0, 2.0),
        Complex32::new(0.0, -2.0),
    ];

    /// Fits with an error of 2%, under a common phase.
    fn fits(change: impl Fn(usize, Fit) -> Option<Fit>) -> Vec<Option<Fit>> {
        let fit = |gain: Complex32| {
            let power = gain.norm_sqr();
            Fit {
                gain: gain * Complex32::cis(2.0),
                variance: 4e-4 * power,
                power: 1.2 * power,
                misfit: 1.0,
                ..Fit::NONE
            }
        };
        (0..4).map(|antenna| change(antenna, fit(GAINS[antenna]))).collect()
    }

    /// The solutions after a good integration and then these.
    fn after(later: impl IntoIterator<Item = Vec<Option<Fit>>>) -> Vec<Solution> {
        let mut estimates = Estimates::default();
        for fits in [fits(|_, fit| Some(fit))].into_iter().chain(later) {
            estimates.pass(fits.iter().map(Option::is_some), 10.0);
            estimates.take_in(fits, None, 10.0);
            Estimates::choose_phase(&mut [&mut estimates]);
        }
        estimates.solutions()
    }

    fn assert_unchanged(solutions: &[Solution]) {
        for (solution, gain) in solutions.iter().zip(GAINS) {
            assert!((solution.gain - gain).norm() < 0.01 && solution.quality.weight == 1, "{solutions:?}");
        }
    }

    #[test]
    fn a_poor_fit_replaces_no_good_one() {
        let noisy = |_, fit: Fit| Some(Fit { gain: fit.gain * 1.3, variance: 0.3 * fit.power, ..fit });
        let spoilt =
            |n, fit: Fit| Some(Fit { gain: fit.gain * Complex32::cis(n as f32), misfit: 30.0, ..fit });
        let in_phase = |_, fit: Fit| Some(Fit { gain: fit.gain * 1.4, power: fit.power * 1.15, ..fit });
        assert_unchanged(&after([fits(noisy), fits(spoilt), fits(in_phase)]));
    }

    #[test]
    fn an_absent_antenna_keeps_its_phase_for_a_minute() {
        let absent = || fits(|antenna, fit| (antenna != 2).then_some(fit));
        assert_unchanged(&after([absent()]));
        assert_eq!(after(vec![absent(); 7])[2].quality.weight, 0);
    }

    #[test]
    fn a_jump_is_followed_and_moves_no_other_antenna() {
        let jumped = fits(|n, fit| Some(Fit { gain: fit.gain * Complex32::cis(f32::from(n == 0)), ..fit }));
        let solutions = after([jumped]);
        let phase = |n: usize| (solutions[n].gain / GAINS[n] / (solutions[3].gain / GAINS[3])).arg();
        assert!((phase(0) - 1.0).abs() < 0.01 && phase(1).abs() < 0.01, "{solutions:?}");
    }

    #[test]
    fn the_phase_between_the_polarisations_outlasts_an_antenna() {
        let [mut x, mut y] = [(); 2].map(|()| Estimates::default());
        let (mut phases, mut cross) = (Vec::new(), CrossPhase::default());
        for integration in 0..10 {
            for (estimates, twist) in [(&mut x, 0.0), (&mut y, 1.0)] {
                let fits = fits(|n, fit| {
                    (n != 2 || integration == 0)
                        .then(|| Fit { gain: fit.gain * Complex32::cis(twist * n as f32), ..fit })
                });
                estimates.pass(fits.iter().map(Option::is_some), 10.0);
                estimates.take_in(fits, None, 10.0);
            }
            cross.hold(&x, &mut y);
            Estimates::choose_phase(&mut [&mut x, &mut y]);
            phases.push((x.solutions()[0].gain / y.solutions()[0].gain).arg());
        }
        assert!(phases.iter().all(|phase| (phase - phases[0]).abs() < 1e-3), "{phases:?}");
    }

    #[test]
    fn an_antenna_that_goes_deaf_loses_its_weight() {
        let deaf = fits(|n, fit| Some(Fit { gain: fit.gain * if n == 1 { 0.01 } else { 1.0 }, ..fit }));
        let weights: Vec<_> =
            after([deaf]).iter().map(|s| (s.quality.weight, s.quality.beam_weight)).collect();
        assert_eq!(weights, [(1, 256), (0, 0), (1, 256), (1, 256)]);
    }
}
