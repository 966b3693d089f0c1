//! The estimates of version 2 of the solver, for the replay after an upgrade. No bit of what this gives may change.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::{
    DRIFT, FEWEST_ANTENNAS, Fit, JUMP, LONGEST_ABSENCE, LONGEST_DOUBT, ORDINARY_NOISE, Solution, USABLE,
    is_usable, phase_of,
};
use crate::elements::Quality;
use crate::median;

const GOOD: f32 = 0.01;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Estimate {
    gain: Complex32,
    variance: f32,
    power: f32,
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

    fn noise(&self) -> f32 {
        self.power / self.gain.norm_sqr()
    }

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

#[derive(Default, Serialize, Deserialize)]
pub struct Estimates {
    antennas: Token<Estimate>,
    misfit: Option<f32>,
    doubt: f32,
}

impl Estimates {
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
            estimate.variance += if turn.is_some() { DRIFT * elapsed } else { f32::INFINITY };
            fit.iter().for_each(|fit| estimate.take_in(fit));
        }
        let sum = estimates.iter().filter(|estimate| estimate.is_known()).map(|estimate| estimate.gain).sum();
        let turn = phase_of(sum).unwrap_or(Complex32::ONE).conj();
        estimates.iter_mut().for_each(|estimate| estimate.gain *= turn);
    }

    fn pairs<'a>(&'a self, fits: &'a [Option<Fit>]) -> impl Iterator<Item = (&'a Estimate, &'a Fit)> {
        let pairs =
            self.antennas.iter().zip(fits).filter_map(|(estimate, fit)| Some((estimate, fit.as_ref()?)));
        pairs.filter(|(estimate, fit)| estimate.is_known() && is_usable(fit))
    }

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
