//! What is known of one channel's gains, and how an integration's fit adds to it.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::least_squares::{FEWEST_ANTENNAS, Fit};
use super::solution::Solution;
use crate::elements::Quality;
use crate::median;
use crate::units::MOST_POWER;

/// A gain is good once its relative variance is this low: an error of 10%.
pub const GOOD: f32 = 0.01;

/// A fit with more than this (an error of 25%) may have found a pattern in the noise, and is not used.
const USABLE: f32 = 0.0625;

/// The relative variance that a gain's drift is taken to add in a second: 1% in 10 s.
const DRIFT: f32 = 1e-5;

/// Gains that differ by more than this many variances, or four standard errors, are not the same.
const JUMP: f32 = 16.0;

/// An antenna that has been silent for this many seconds may come back with any gain.
const LONGEST_ABSENCE: f32 = 60.0;

/// What has looked like interference for this many seconds is taken for the sky.
const LONGEST_DOUBT: f32 = 300.0;

/// An antenna with up to this times the usual noise has full weight in the beams.
const ORDINARY_NOISE: f32 = 1.25;

/// One antenna's gain.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Estimate {
    gain: Complex32,
    /// Relative to `|gain|^2`.
    variance: f32,
    /// The antenna's power before calibration, when its gain was last fitted.
    power: f32,
    /// Seconds since it last had a block.
    absence: f32,
}

impl Element for Estimate {
    const TYPE: &'static str = "estimate";
}

impl Estimate {
    const UNKNOWN: Self = Self { gain: Complex32::ONE, variance: f32::INFINITY, power: 0.0, absence: 0.0 };

    fn is_known(&self) -> bool {
        self.variance <= USABLE
    }

    /// The antenna's power after calibration, in which the sky has the model's strength.
    fn noise(&self) -> f32 {
        self.power / self.gain.norm_sqr()
    }

    /// The squared distance to a fit, in variances.
    fn surprise(&self, fit: &Fit) -> f32 {
        (fit.gain - self.gain).norm_sqr() / (self.variance * self.gain.norm_sqr() + fit.variance)
    }

    fn take_in(&mut self, fit: &Fit) {
        let variance = fit.variance / fit.gain.norm_sqr();
        if !self.is_known() || self.surprise(fit) > JUMP {
            *self = Self::UNKNOWN;
            if is_usable(fit) {
                *self = Self { gain: fit.gain, variance, power: fit.power, absence: 0.0 };
            }
        } else if is_usable(fit) {
            let share = self.variance / (self.variance + variance);
            self.gain += (fit.gain - self.gain) * share;
            (self.variance, self.power) = (variance * share, fit.power);
        }
    }
}

/// A gain that would make the antenna's noise saturate is of no use either.
pub fn is_usable(fit: &Fit) -> bool {
    let power = fit.gain.norm_sqr();
    fit.variance <= USABLE * power && fit.power <= 0.8 * MOST_POWER * power
}

/// One channel's gains.
#[derive(Default, Serialize, Deserialize)]
pub struct Estimates {
    antennas: Token<Estimate>,
    /// That of the last integration that was taken in.
    misfit: Option<f32>,
    /// Seconds of fits in a row that have been taken for interference.
    doubt: f32,
}

impl Estimates {
    /// Takes in the fits of an integration of so many seconds. An antenna that had no block has `None`.
    pub fn update(&mut self, mut fits: Vec<Option<Fit>>, seconds: f32) {
        if self.antennas.is_empty() {
            self.antennas = Token::repeat_with(fits.len(), || Estimate::UNKNOWN);
        }
        for (estimate, fit) in self.antennas.make_mut().iter_mut().zip(&fits) {
            estimate.absence = if fit.is_some() { 0.0 } else { estimate.absence + seconds };
            if estimate.absence > LONGEST_ABSENCE {
                *estimate = Estimate::UNKNOWN;
            }
        }
        let mut misfits: Vec<_> =
            fits.iter().flatten().filter(|fit| is_usable(fit)).map(|fit| fit.misfit).collect();
        let Some(misfit) = median(&mut misfits).filter(|_| misfits.len() >= FEWEST_ANTENNAS) else { return };
        if self.doubt < LONGEST_DOUBT && self.is_disturbed(&fits, misfit) {
            self.doubt += seconds;
            return;
        }
        let elapsed = seconds + std::mem::take(&mut self.doubt);
        self.misfit = Some(misfit);

        let turn = self.turn_to_match(&fits);
        fits.iter_mut().flatten().for_each(|fit| fit.gain *= turn.unwrap_or(Complex32::ONE));
        let estimates = self.antennas.make_mut();
        for (estimate, fit) in estimates.iter_mut().zip(&fits) {
            // With no antenna in common, nothing ties the old phases to the new.
            estimate.variance += if turn.is_some() { DRIFT * elapsed } else { f32::INFINITY };
            fit.iter().for_each(|fit| estimate.take_in(fit));
        }
        // Visibilities cannot show a phase that all antennas share. It is chosen to make the gains' sum real.
        let sum = estimates.iter().filter(|estimate| estimate.is_known()).map(|estimate| estimate.gain).sum();
        let turn = phase_of(sum).unwrap_or(Complex32::ONE).conj();
        estimates.iter_mut().for_each(|estimate| estimate.gain *= turn);
    }

    /// The antennas that have both a gain and a usable fit.
    fn pairs<'a>(&'a self, fits: &'a [Option<Fit>]) -> impl Iterator<Item = (&'a Estimate, &'a Fit)> {
        let pairs =
            self.antennas.iter().zip(fits).filter_map(|(estimate, fit)| Some((estimate, fit.as_ref()?)));
        pairs.filter(|(estimate, fit)| estimate.is_known() && is_usable(fit))
    }

    /// Whether the antennas share a signal that the model lacks. Either it spoils the fit, or it passes for more of
    /// the sources, and then the antennas seem to have become both louder and more sensitive.
    fn is_disturbed(&self, fits: &[Option<Fit>], misfit: f32) -> bool {
        let usual = |of: fn(&Estimate, &Fit) -> f32| {
            median(&mut self.pairs(fits).map(|(estimate, fit)| of(estimate, fit)).collect::<Vec<_>>())
        };
        let Some(loudness) = usual(|estimate, fit| fit.power / estimate.power) else { return false };
        let amplitude = |estimate: &Estimate, fit: &Fit| {
            let excess = (estimate.noise() * fit.gain.norm_sqr() / fit.power).sqrt() - 1.02;
            excess / (estimate.variance + fit.variance / fit.gain.norm_sqr()).sqrt()
        };
        self.misfit.is_some_and(|usual| misfit > 4.0 * usual.max(1.0))
            || loudness > 1.0 && usual(amplitude).is_some_and(|errors| errors > 2.0)
    }

    /// The phase that brings the fits nearest to the known gains. An antenna that has jumped has little say.
    fn turn_to_match(&self, fits: &[Option<Fit>]) -> Option<Complex32> {
        let improve = |turn: Option<Complex32>| {
            let pull = |(estimate, fit): (&Estimate, &Fit)| {
                let surprise =
                    turn.map_or(0.0, |turn| estimate.surprise(&Fit { gain: fit.gain * turn, ..*fit }));
                phase_of(estimate.gain * fit.gain.conj()).unwrap_or_default() / (JUMP + surprise)
            };
            phase_of(self.pairs(fits).map(pull).sum())
        };
        (0..4).fold(None, |turn, _| improve(turn))
    }

    /// What to apply. Until a channel has a good gain nothing is known against any antenna, and all keep their weight.
    pub fn solutions(&self) -> Vec<Solution> {
        let is_calibrated = self.antennas.iter().any(|estimate| estimate.variance <= GOOD);
        let known = self.antennas.iter().filter(|estimate| estimate.is_known());
        let usual_noise = median(&mut known.map(Estimate::noise).collect::<Vec<_>>()).unwrap_or_default();
        let solution = |estimate: &Estimate| {
            let (error, is_good) = (estimate.variance.sqrt(), estimate.variance <= GOOD);
            if !estimate.is_known() {
                let (weight, beam_weight) =
                    if is_calibrated { (0, 0) } else { (1, Quality::FULL_BEAM_WEIGHT) };
                Solution {
                    quality: Quality { weight, beam_weight, ..Solution::NONE.quality },
                    ..Solution::NONE
                }
            } else if !is_good && (estimate.gain - 1.0).norm_sqr() <= 4.0 * estimate.variance {
                // A poor gain that may well be 1 would only add its noise.
                Solution { quality: Quality { error, ..Solution::NONE.quality }, ..Solution::NONE }
            } else {
                let share = (ORDINARY_NOISE * usual_noise / estimate.noise()).min(1.0);
                let beam_weight = (share * f32::from(Quality::FULL_BEAM_WEIGHT) + 0.5) as u16;
                Solution {
                    gain: estimate.gain,
                    quality: Quality { error, weight: is_good.into(), beam_weight },
                    ..Solution::NONE
                }
            }
        };
        self.antennas.iter().map(solution).collect()
    }
}

pub fn phase_of(value: Complex32) -> Option<Complex32> {
    (value.norm_sqr() > 0.0).then(|| value / value.norm_sqr().sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;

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
            Fit { gain: gain * Complex32::cis(2.0), variance: 4e-4 * power, power: 1.2 * power, misfit: 1.0 }
        };
        (0..4).map(|antenna| change(antenna, fit(GAINS[antenna]))).collect()
    }

    /// The solutions after a good integration and then these.
    fn after(later: impl IntoIterator<Item = Vec<Option<Fit>>>) -> Vec<Solution> {
        let mut estimates = Estimates::default();
        [fits(|_, fit| Some(fit))].into_iter().chain(later).for_each(|fits| estimates.update(fits, 10.0));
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
    fn an_antenna_that_goes_deaf_loses_its_weight() {
        let deaf = fits(|n, fit| Some(Fit { gain: fit.gain * if n == 1 { 0.01 } else { 1.0 }, ..fit }));
        let weights: Vec<_> =
            after([deaf]).iter().map(|s| (s.quality.weight, s.quality.beam_weight)).collect();
        assert_eq!(weights, [(1, 256), (0, 0), (1, 256), (1, 256)]);
    }
}
