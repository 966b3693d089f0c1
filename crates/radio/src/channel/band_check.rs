//! Hindsight over the whole band. One channel's fit may be too noisy to show that a gain has jumped, but all channels
//! together show it at once.
//!
//! It averages the checks of `hindsight` over the band by their variances. Two of `N` antennas disagree if
//! their means differ by over `0.14 N / (N - 1)`, or `0.2 N / (N - 1)` among under 16. They also do if the sum of their amplitudes' distances from
//! 1 is over 0.14 beyond the range between all antennas' median distance and their mean one, in which each
//! counts by the share of its checked channels whose own fits did not blame it. Either must also be over 3.5
//! standard errors. Antennas are taken in order of their distance from amplitude 1 at the median phase. One
//! is left out if it disagrees with one that was kept, or with itself if none was, or is five standard errors
//! and over 0.7 from 1. Its channels then have no weight until their second next fit is applied, or the next
//! one if this integration gave it and measured to 20%.
//!
//! The design is explained in `journal/decisions/gains-are-flagged-at-a-fixed-tolerance.md`.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::hindsight::{CERTAIN, ERRORS, TOLERANCE, WEIGHT_TOLERANCE};
use super::solution::Solution;
use crate::median;

/// A check's distance from 1 is kept in these steps of its standard error, and that error in these steps of an octave.
const STEPS: f32 = 8.0;

/// The error that has the first code. The last `FINER` of the `CODES` are for smaller ones.
const UNIT: f32 = TOLERANCE / ERRORS[0];
const CODES: i32 = 127;
const FINER: i32 = 56;

/// How far two gains may be off together.
const TOGETHER: f32 = std::f32::consts::SQRT_2 * WEIGHT_TOLERANCE;

/// The fits of fewer antennas are too noisy to learn a drift soon. So each of two gains may be off the other way.
const MANY: f32 = 16.0;
const APART: f32 = 2.0 * WEIGHT_TOLERANCE;

/// A distance of so many errors still fits in a check, however its error is rounded.
const FURTHEST: f32 = 15.0;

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
        let code = |variance: f32| {
            let steps = (STEPS * libm::log2f(variance.sqrt() / UNIT)).round() as i32;
            steps.clamp(-FINER, CODES - FINER - 1).rem_euclid(CODES) as u8 + 1
        };
        let mut check = Self { code: was_fitted.into(), ..Self::NONE };
        if let Some((ratio, variance)) = ratio {
            check.code += 2 * code(variance.max((ratio - 1.0).norm_sqr() / (FURTHEST * FURTHEST)));
            let distance = (ratio - 1.0) * (STEPS / check.error());
            check.distance = [distance.re, distance.im].map(|steps| steps.round() as i8);
        }
        check
    }

    fn error(self) -> f32 {
        let steps = (i32::from(self.code / 2) - 1 + FINER) % CODES - FINER;
        UNIT * libm::exp2f(steps as f32 / STEPS)
    }

    /// How far off the applied gain may have been, as a fraction of it: the distance and its error together.
    pub(super) fn bound(self) -> f32 {
        let [re, im] = self.distance.map(|steps| f32::from(steps) / STEPS);
        if self.is_made() { self.error() * (1.0 + re * re + im * im).sqrt() } else { f32::INFINITY }
    }

    fn was_fitted(self) -> bool {
        self.code % 2 == 1
    }

    fn is_made(self) -> bool {
        self.code > 1
    }
}

/// What the channels that are still trusted say of one input.
#[derive(Clone, Copy)]
struct Mean {
    /// From 1.
    distance: Complex32,
    /// The standard error of that.
    error: f32,
}

impl Mean {
    fn of(checks: impl Iterator<Item = Check>) -> Option<Self> {
        let (mut sum, mut weights) = (Complex32::ZERO, 0.0);
        for check in checks.filter(|check| check.is_made()) {
            let ([re, im], error) = (check.distance, check.error());
            sum += Complex32::new(re.into(), im.into()) / (STEPS * error);
            weights += 1.0 / (error * error);
        }
        (weights > 0.0).then(|| Self { distance: sum / weights, error: 1.0 / weights.sqrt() })
    }

    /// Whether the baseline between them may be within what two gains are allowed. Each is measured against the rest
    /// of the `count` antennas, which include the other, so their phases seem further apart than they are.
    fn agrees_with(self, other: Self, level: Level, count: f32, rules: usize) -> bool {
        let square = (self.distance - other.distance).norm_sqr();
        let apart = if rules >= 1 && count >= MANY { TOGETHER } else { APART };
        self.allows(other, square, apart * count / (count - 1.0)) && self.is_level_with(other, level)
    }

    /// The errors of two amplitudes add up, so a step that both share shows in no difference.
    fn is_level_with(self, other: Self, level: Level) -> bool {
        let sum = self.distance.re + other.distance.re;
        let excess = sum - sum.max(level.least).min(level.most);
        self.allows(other, excess * excess, TOGETHER)
    }

    fn allows(self, other: Self, square: f32, tolerance: f32) -> bool {
        let noise = CERTAIN * CERTAIN * (self.error * self.error + other.error * other.error);
        square <= (tolerance * tolerance).max(noise)
    }
}

/// What the other antennas' amplitudes add to the sum of two checks. That is the mean check if all took part that the
/// channels have not blamed, and the median one if they have left the odd antennas out all the same.
#[derive(Clone, Copy)]
struct Level {
    least: f32,
    most: f32,
}

impl Level {
    /// From the means of all channels, since an antenna that is in doubt still moves the others' checks. But it
    /// does not where its own channel has blamed it, so each counts by its [`unblamed_share`].
    fn of(wholes: &[Option<Mean>], shares: impl Iterator<Item = f32>) -> Self {
        let levels = wholes.iter().zip(shares).filter_map(|(whole, share)| Some((whole.as_ref()?, share)));
        let (sum, total) = levels.fold((0.0, 0.0), |(sum, total), (whole, share)| {
            (sum + share * whole.distance.re, total + share)
        });
        let median = median_distance(wholes).re;
        let mean = if total > 0.0 { sum / total } else { median };
        Self { least: mean.min(median), most: mean.max(median) }
    }
}

/// Of the channels that have checked an input, those whose own fit has found no fault with it.
fn unblamed_share(solutions: &Token<Solution>) -> f32 {
    let checked = || solutions.iter().filter(|it| it.check.is_made());
    checked().filter(|it| it.was_wrong == 0).count() as f32 / checked().count().max(1) as f32
}

/// One antenna's jump moves the others' checks too, and all alike.
fn median_distance(means: &[Option<Mean>]) -> Complex32 {
    let part = |of: fn(Complex32) -> f32| {
        median(&mut Vec::from_iter(means.iter().flatten().map(|mean| of(mean.distance)))).unwrap_or_default()
    };
    Complex32::new(part(|it| it.re), part(|it| it.im))
}

/// Which of one polarisation's antennas must go, so that all baselines among the rest are right. Those that are nearest
/// to the expected amplitude and the usual phase have the first claim to stay.
fn disagreeing(means: &[Option<Mean>], level: Level, rules: usize) -> Vec<bool> {
    let usual = Complex32::new(0.0, median_distance(means).im);
    let mut order = Vec::from_iter(means.iter().enumerate().filter_map(|(at, mean)| Some((at, (*mean)?))));
    let oddness = |mean: &Mean| (mean.distance - usual).norm_sqr();
    order.sort_by(|a, b| oddness(&a.1).total_cmp(&oddness(&b.1)));
    let (mut kept, mut must_go) = (Vec::new(), vec![false; means.len()]);
    let count = order.len() as f32;
    for (antenna, mean) in order {
        let is_lost = mean.distance.norm_sqr().sqrt() > LOST.max(ERRORS[0] * mean.error);
        // The first has nothing to be compared with but itself.
        let is_right = if kept.is_empty() {
            mean.is_level_with(mean, level)
        } else {
            kept.iter().all(|&other| mean.agrees_with(other, level, count, rules))
        };
        must_go[antenna] = is_lost || !is_right;
        kept.extend((!must_go[antenna]).then_some(mean));
    }
    must_go
}

/// Which gains are in doubt.
#[derive(Default, Serialize, Deserialize)]
pub struct Doubts {
    /// For each input and channel, how many steps its gain is from being trusted again.
    steps: Token,
}

impl Doubts {
    /// The most that it stores.
    pub fn bytes(inputs: usize, channels: usize) -> usize {
        inputs * channels + 16
    }

    /// Marks the solutions of an integration, `[input][channel]`, whose applied gains are in doubt.
    pub fn judge(&mut self, inputs: &mut [Token<Solution>], polarisations: usize, rules: usize) {
        let channels = inputs[0].len();
        if self.steps.is_empty() {
            self.steps = Token::zeroed(inputs.len() * channels);
        }
        let all = inputs.iter().zip(self.steps.chunks(channels));
        let (means, wholes): (Vec<_>, Vec<_>) = all
            .map(|(own, steps)| {
                let checks = || own.iter().map(|solution| solution.check);
                let trusted = checks().zip(steps).filter(|(_, doubt)| **doubt == 0).map(|(check, _)| check);
                (Mean::of(trusted), Mean::of(checks()))
            })
            .unzip();
        let verdicts = Vec::from_iter((0..polarisations).map(|own| {
            let [means, wholes] = [&means, &wholes]
                .map(|all| Vec::from_iter(all[own..].iter().step_by(polarisations).copied()));
            disagreeing(
                &means,
                Level::of(&wholes, inputs[own..].iter().step_by(polarisations).map(unblamed_share)),
                rules,
            )
        }));
        for (input, (solutions, doubts)) in
            inputs.iter_mut().zip(self.steps.make_mut().chunks_mut(channels)).enumerate()
        {
            let has_jumped = verdicts[input % polarisations][input / polarisations];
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
