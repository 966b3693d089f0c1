//! Where version 3 of the gain table differed, and version 4 of the solver, for the replay after an upgrade. No bit of
//! what this gives may change.

use super::*;

/// It had no checks with a smaller error than [`UNIT`], and so no codes for them.
pub fn check(ratio: Option<(Complex32, f32)>, was_fitted: bool) -> Check {
    let ratio = ratio.filter(|&(_, variance)| variance > UNIT * UNIT);
    let code = |variance: f32| (STEPS * libm::log2f(variance.sqrt() / UNIT) + 1.5).min(127.0) as u8;
    Check::coded(ratio.map(|(ratio, variance)| (ratio, code(variance))), was_fitted, error)
}

fn error(check: Check) -> f32 {
    UNIT * libm::exp2f((f32::from(check.code / 2) - 1.0) / STEPS)
}

impl Doubts {
    /// From the state that it stored.
    pub fn of_third(steps: Token) -> Self {
        Self { steps, ..Self::default() }
    }

    /// It compared each antenna with the median one, whatever their stated errors.
    pub fn judge_as_third(&mut self, inputs: &mut [Token<Solution>], polarisations: usize) {
        self.judge_by(inputs, polarisations, error, |means, _| {
            let usual = median_distance(means);
            let has_jumped = |mean: Mean| {
                let is_over = |distance: Complex32, least: f32| {
                    distance.norm_sqr().sqrt() > least.max(ERRORS[0] * mean.error)
                };
                is_over(mean.distance - usual, TOLERANCE) || is_over(mean.distance, LOST)
            };
            means.iter().map(|mean| mean.is_some_and(has_jumped)).collect()
        });
    }
}
