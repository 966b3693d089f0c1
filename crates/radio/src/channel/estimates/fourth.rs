//! Where version 4 of the solver differed, for the replay after an upgrade. No bit of what this gives may change.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::{Drift, Estimate, Estimates, Excess, Fit, MEMORY};
use crate::channel::hindsight::TOLERANCE;
use crate::median;

/// The running mean of how far each fit was from the estimate, as a share of that, and its variance.
#[derive(Clone, Copy, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
struct Lag([f32; 3]);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct StoredEstimate {
    gain: Complex32,
    variance: f32,
    trend: Complex32,
    power: f32,
    absence: f32,
    age: f32,
    excess: [f32; 2],
    lag: Lag,
}

impl Element for StoredEstimate {
    const TYPE: &'static str = "estimate";
}

/// Its [`Estimates`].
#[derive(Default, Serialize, Deserialize)]
pub struct Stored {
    antennas: Token<StoredEstimate>,
    misfit: Option<f32>,
    doubt: f32,
}

impl Stored {
    pub fn lags(&self) -> Lags {
        Lags(self.antennas.iter().map(|estimate| estimate.lag).collect())
    }

    pub fn converted(&self) -> Estimates {
        let antennas = Vec::from_iter(self.antennas.iter().map(|stored| {
            let &StoredEstimate { gain, variance, trend, power, absence, age, excess, .. } = stored;
            let excess = Excess { size: excess[0], variance: excess[1], growth: 0.0 };
            Estimate { gain, variance, trend, power, absence, age, excess, drift: Drift::NONE }
        }));
        Estimates {
            antennas: Token::from_slice(&antennas),
            misfit: self.misfit,
            doubt: self.doubt,
            ..Estimates::default()
        }
    }
}

/// By antenna. The last ones may be left out, if they have none.
#[derive(Default, Serialize, Deserialize)]
pub struct Lags(Vec<Lag>);

impl Lags {
    pub(super) fn take_in(&mut self, antenna: usize, estimate: &mut Estimate, fit: &Fit, seconds: f32) {
        self.0.resize(self.0.len().max(antenna + 1), Lag::default());
        let (lag, step, share) = (&mut self.0[antenna].0, fit.gain / estimate.gain - 1.0, 1.0 - MEMORY);
        let variance = (estimate.variance_now(seconds) + fit.variance) / estimate.gain.norm_sqr();
        if !estimate.was_good() || 6.0 * variance > TOLERANCE * TOLERANCE {
            *lag = [0.0; 3];
        } else if step.norm_sqr() <= TOLERANCE * TOLERANCE {
            let mean = Complex32::new(lag[0], lag[1]) * MEMORY + step * share;
            *lag = [mean.re, mean.im, MEMORY * MEMORY * lag[2] + share * share * variance];
        }
        estimate.average(fit, seconds);
        // A state that is converted has none, and must go on as one that has got there by itself.
        estimate.excess.growth = 0.0;
    }

    pub(super) fn bias(&self, antenna: usize, estimate: &Estimate, shared: f32) -> f32 {
        let Lag([re, im, variance]) = self.0.get(antenna).copied().unwrap_or_default();
        estimate.excess.bias(shared) + 4.0 * (re * re + im * im - 6.0 * variance).max(0.0)
    }
}

pub(super) fn shared_excess(all: &[Excess]) -> f32 {
    let usual = |of: &dyn Fn(&Excess) -> f32| median(&mut Vec::from_iter(all.iter().map(of))).unwrap_or(0.0);
    let (middle, noise) = (usual(&|own| own.size), usual(&|own| own.variance));
    if noise == 0.0 {
        return 0.0;
    }
    let weight = |own: &Excess| noise / own.variance.max(noise);
    let weights: f32 = all.iter().map(weight).sum();
    let mean = all.iter().map(|own| weight(own) * own.size).sum::<f32>() / weights;
    let size = (mean - (2.0 * noise / weights).sqrt()).max(0.0);
    let spread = (usual(&|own| (own.size - middle) * (own.size - middle)) - noise).max(0.0);
    let lobe = (spread / (2.0 * (mean * mean + 4.0 * noise))).min(1.0);
    size * (1.0 + (8.0 / weights).min(1.0) + (weights - 1.0) * lobe)
}
