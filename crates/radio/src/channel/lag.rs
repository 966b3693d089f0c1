//! How far a gain that drifts steadily has gone by the time that its estimate is applied.

use bytemuck::{Pod, Zeroable};
use num_complex::Complex32;

use super::estimates::MEMORY;
use super::hindsight::TOLERANCE;
use crate::units::SOLUTION_DELAY;

/// Only what is beyond this many of its own variances counts.
const CHANCE: f32 = 6.0;

/// The running mean of how far each fit was from the estimate, as a share of that, and its variance.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Lag {
    mean: Complex32,
    variance: f32,
}

impl Lag {
    pub const NONE: Self = Self { mean: Complex32::ZERO, variance: 0.0 };

    /// A step that hindsight takes for a jump is no drift, and a fit so noisy that it makes such steps shows none.
    pub fn take_in(&mut self, step: Complex32, variance: f32) {
        if CHANCE * variance > TOLERANCE * TOLERANCE {
            *self = Self::NONE;
        } else if step.norm_sqr() <= TOLERANCE * TOLERANCE {
            let share = 1.0 - MEMORY;
            self.mean = self.mean * MEMORY + step * share;
            self.variance = MEMORY * MEMORY * self.variance + share * share * variance;
        }
    }

    /// What it adds to the gain's relative variance.
    pub fn bias(self) -> f32 {
        (SOLUTION_DELAY * SOLUTION_DELAY) as f32 * (self.mean.norm_sqr() - CHANCE * self.variance).max(0.0)
    }
}
