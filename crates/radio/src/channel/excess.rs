//! What fits leave unexplained beyond their noise, as a source does that the model lacks. It is the same in one
//! integration after another, so the error that it puts in a gain does not average down.

use bytemuck::{Pod, Zeroable};

use crate::median;

/// By how many standard errors one antenna's excess, and the array's, must show before the rest of it counts.
const OWN_ERRORS: f32 = 3.0;
const SHARED_ERRORS: f32 = 1.0;

/// Up to this many antennas, an excess shows only half of the variance that comes with it.
const FEW: f32 = 8.0;

/// That of one antenna's baselines.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Excess {
    /// The relative variance that as much noise would give the gain.
    pub size: f32,
    /// That of `size`.
    pub variance: f32,
}

impl Excess {
    pub const NONE: Self = Self { size: 0.0, variance: 0.0 };

    /// Averages in that of a fit, which has this share in the gain.
    pub fn take_in(&mut self, new: Self, share: f32) {
        let rest = 1.0 - share;
        self.size = rest * self.size + share * new.size;
        self.variance = rest * rest * self.variance + share * share * new.variance;
    }

    /// The relative variance that these antennas' excesses show in all of their gains.
    pub fn shared(all: &[Self]) -> f32 {
        let usual =
            |of: &dyn Fn(&Self) -> f32| median(&mut Vec::from_iter(all.iter().map(of))).unwrap_or(0.0);
        let (middle, noise) = (usual(&|own| own.size), usual(&|own| own.variance));
        if noise == 0.0 {
            return 0.0;
        }
        let weight = |own: &Self| noise / own.variance.max(noise);
        let weights: f32 = all.iter().map(weight).sum();
        let mean = all.iter().map(|own| weight(own) * own.size).sum::<f32>() / weights;
        // Each baseline is in two of them.
        let size = (mean - SHARED_ERRORS * (2.0 * noise / weights).sqrt()).max(0.0);
        // A source in a side lobe of the model's goes into the gains by the lobe's height, however many antennas there
        // are. Their excesses then differ by as much.
        let spread = (usual(&|own| (own.size - middle) * (own.size - middle)) - noise).max(0.0);
        let lobe = (spread / (2.0 * (mean * mean + 4.0 * noise))).min(1.0);
        // A few antennas have high lobes, and the more that their gains take up, the less is left to show.
        size * (1.0 + (FEW / weights).min(1.0) + (weights - 1.0) * lobe)
    }

    /// What it adds to the gain's relative variance.
    pub fn bias(self, shared: f32) -> f32 {
        shared.max(self.size - OWN_ERRORS * self.variance.sqrt())
    }
}
