//! Hindsight over the whole band. Under a faint calibrator no channel can show a gain's jump by itself until several
//! integrations are summed, but all of them together show it at once.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::hindsight::{ERRORS, TOLERANCE};
use super::solution::Solution;
use crate::median;

/// A check's distance from 1 is kept in these steps of its standard error, and that error in these steps of an octave.
const STEPS: f32 = 8.0;

/// With a smaller error, a channel's own fit shows any jump that matters.
const SHARPEST: f32 = TOLERANCE / ERRORS[0];

/// An antenna this far from 1 is wrong even if the others are too.
const LOST: f32 = 0.7;

/// A doubtful gain waits for a fit that may straddle the jump, for one that does not, and for that to be applied.
const DOUBT: u8 = 3;

/// What one integration of one channel says of an applied gain, however faintly. Zeros say nothing.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Check {
    distance: [i8; 2],
    /// Twice the code of its error, or 0 if there is no check. Plus 1 if the gain took in a fit.
    code: u8,
}

impl Check {
    /// No check, and no fit.
    pub const NONE: Self = Self { distance: [0; 2], code: 0 };

    /// `ratio` is the antenna's response over what was expected, with its variance.
    pub(super) fn new(ratio: Option<(Complex32, f32)>, was_fitted: bool) -> Self {
        let mut check = Self { code: was_fitted.into(), ..Self::NONE };
        if let Some((ratio, variance)) = ratio.filter(|&(_, variance)| variance > SHARPEST * SHARPEST) {
            check.code += 2 * (STEPS * libm::log2f(variance.sqrt() / SHARPEST) + 1.5).min(127.0) as u8;
            let distance = (ratio - 1.0) * (STEPS / check.error());
            check.distance = [distance.re, distance.im].map(|steps| steps.round() as i8);
        }
        check
    }

    fn error(self) -> f32 {
        SHARPEST * libm::exp2f((f32::from(self.code / 2) - 1.0) / STEPS)
    }

    fn was_fitted(self) -> bool {
        self.code % 2 == 1
    }

    fn is_made(self) -> bool {
        self.code > 1
    }
}

/// For each input and channel, how many steps its gain is from being trusted again.
#[derive(Default, Serialize, Deserialize)]
pub struct Doubts(Token);

impl Doubts {
    /// Marks the solutions of an integration, `[input][channel]`, whose applied gains are in doubt.
    pub fn judge(&mut self, inputs: &mut [Token<Solution>], polarisations: usize) {
        let channels = inputs[0].len();
        if self.0.is_empty() {
            self.0 = Token::zeroed(inputs.len() * channels);
        }
        let all = inputs.iter().zip(self.0.chunks(channels));
        let means = Vec::from_iter(all.map(|(solutions, doubts)| mean_distance(solutions, doubts)));
        // One antenna's jump moves the others' checks too, and all alike.
        let usual = Vec::from_iter((0..polarisations).map(|polarisation| {
            let own = means[polarisation..].iter().step_by(polarisations).flatten();
            let part = |of: fn(Complex32) -> f32| {
                median(&mut Vec::from_iter(own.clone().map(|mean| of(mean.0)))).unwrap_or_default()
            };
            Complex32::new(part(|it| it.re), part(|it| it.im))
        }));
        for (input, (solutions, doubts)) in
            inputs.iter_mut().zip(self.0.make_mut().chunks_mut(channels)).enumerate()
        {
            let has_jumped = means[input].is_some_and(|(distance, error)| {
                let is_over = |distance: Complex32, least: f32| {
                    distance.norm_sqr().sqrt() > least.max(ERRORS[0] * error)
                };
                is_over(distance - usual[input % polarisations], TOLERANCE) || is_over(distance, LOST)
            });
            for (solution, doubt) in solutions.make_mut().iter_mut().zip(doubts) {
                if has_jumped && *doubt == 0 && solution.check.is_made() {
                    // A fit of hardly more than this integration needs no second: the next check will tell.
                    *doubt =
                        DOUBT - u8::from(solution.check.was_fitted() && solution.check.error() < TOLERANCE);
                }
                if *doubt > 0 && solution.was_wrong == 0 {
                    solution.was_wrong = Solution::IN_DOUBT;
                }
                *doubt -= u8::from(*doubt == 1 || *doubt > 1 && solution.check.was_fitted());
            }
        }
    }
}

/// The mean distance from 1 of the channels that are still trusted, and its standard error.
fn mean_distance(solutions: &[Solution], doubts: &[u8]) -> Option<(Complex32, f32)> {
    let (mut sum, mut weights) = (Complex32::ZERO, 0.0);
    for (Solution { check, .. }, _) in
        solutions.iter().zip(doubts).filter(|(it, doubt)| it.check.is_made() && **doubt == 0)
    {
        let ([re, im], error) = (check.distance, check.error());
        sum += Complex32::new(re.into(), im.into()) / (STEPS * error);
        weights += 1.0 / (error * error);
    }
    (weights > 0.0).then(|| (sum / weights, 1.0 / weights.sqrt()))
}
