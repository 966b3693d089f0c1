//! Follows a gain that drifts, to where it will be when it is applied.
//!
//! The mean of a gain's fits is the best estimate while the gain stands still, and lags when it moves. So a line is drawn
//! through the fits as well, and takes the mean's place as far as the fits speak for it.

use bytemuck::{Pod, Zeroable};
use num_complex::Complex32;

use super::estimates::{DRIFT, JUMP, MEMORY};
use super::hindsight::TOLERANCE;
use super::least_squares::Fit;

/// Each fit multiplies the line's variances by at least this, so that old fits are forgotten.
const FADING: f32 = 1.05;

/// If the trend of the fits' distances from the line has more than this many variances, they are forgotten faster.
const STRAIN: f32 = 1.5;

/// Between these logarithms of the odds for the line, it takes over from the mean.
const ODDS: [f32; 2] = [2.0, 4.0];

/// The most of that which is kept, so that a gain which has stopped is soon averaged again.
const BEST_ODDS: f32 = 12.0;

/// Each so much of the line's relative variance takes 1 from that, so that noisy fits unsolve no steady gain by chance.
const VAGUE: f32 = 0.0025;

/// What the line's variance is multiplied by, since drifts bend.
const BEND: f32 = 1.15;

/// A Kalman filter for a gain and the rate of its logarithm.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Drift {
    /// At the end of the last fit, or 0 before the first.
    gain: Complex32,
    /// For each second.
    rate: Complex32,
    /// The gain's relative variance, its covariance with the rate, and the rate's variance.
    variances: [f32; 3],
    /// The latest fits' distances from the line, in standard errors.
    trend: Complex32,
    /// The logarithm of how much better than the mean it has lately foretold the fits.
    odds: f32,
}

impl Drift {
    pub const NONE: Self = Self {
        gain: Complex32::ZERO,
        rate: Complex32::ZERO,
        variances: [0.0; 3],
        trend: Complex32::ZERO,
        odds: 0.0,
    };

    pub fn turn(&mut self, turn: Complex32) {
        self.gain *= turn;
    }

    fn after(self, seconds: f32) -> Self {
        let ([own, both, rate], change) = (self.variances, self.rate * seconds);
        let (sin, cos) = libm::sincosf(change.im);
        Self {
            gain: self.gain * Complex32::new(cos, sin) * libm::expf(change.re.clamp(-1.0, 1.0)),
            variances: [own + seconds * (DRIFT + 2.0 * both + seconds * rate), both + seconds * rate, rate],
            ..self
        }
    }

    /// Takes in a fit of the last `seconds`, which ends `age` seconds after the one before. The mean was `missed` standard
    /// errors from it, and their difference had the variance `spread`.
    pub fn take_in(&mut self, fit: &Fit, seconds: f32, age: f32, missed: Complex32, spread: f32) {
        let mut line = self.after(age - seconds / 2.0);
        // From the fit on, with the rate's variance raised by that of half a `step` in so many seconds.
        let anew = |line: Self, step: f32, seconds: f32| {
            let rate = line.variances[2] + step / (4.0 * seconds * seconds);
            Self {
                gain: fit.gain,
                variances: [fit.relative_variance(), 0.0, rate],
                trend: Complex32::ZERO,
                ..line
            }
        };
        let (step, noise) = (fit.gain / line.gain - 1.0, fit.variance / line.gain.norm_sqr());
        let surprise = step / (line.variances[0] + noise).sqrt();
        if self.gain == Complex32::ZERO || line.variances[0] > 1.0 {
            line = anew(Self::NONE, TOLERANCE * TOLERANCE, seconds);
        } else if surprise.norm_sqr() > JUMP {
            // A small jump may be the start of another rate.
            let is_small = step.norm_sqr() <= TOLERANCE * TOLERANCE;
            line = anew(line, if is_small { step.norm_sqr() } else { 0.0 }, age);
        } else {
            let own_spread = (line.variances[0] + noise) * line.gain.norm_sqr();
            let won = missed.norm_sqr().min(JUMP) - surprise.norm_sqr() + libm::logf(spread / own_spread);
            line.odds = (line.odds + won).clamp(0.0, BEST_ODDS);
            line.trend = line.trend * MEMORY + surprise;
            let fading = (line.trend.norm_sqr() * (1.0 - MEMORY * MEMORY) / STRAIN).max(FADING);
            let [own, both, rate] = line.variances.map(|variance| variance * fading);
            let total = own + noise;
            line.gain *= 1.0 + step * (own / total);
            line.rate += step * (both / total);
            line.variances =
                [own * noise / total, both * noise / total, (rate - both * both / total).max(0.0)];
        }
        *self = line.after(seconds / 2.0);
    }

    /// The gain so many seconds `ahead` of the last fit's end, and what that adds to `of_mean`, the relative variance
    /// of the `mean`. It is not followed through the further seconds that are `unmeasured`.
    pub fn follow(self, mean: Complex32, of_mean: f32, ahead: f32, unmeasured: f32) -> (Complex32, f32) {
        if self.gain == Complex32::ZERO {
            return (mean, 0.0);
        }
        let line = self.after(ahead);
        let (distance, variance) = ((line.gain / mean - 1.0).norm_sqr(), line.variances[0]);
        let odds = self.odds.max(distance / variance) - variance / VAGUE;
        // In quarters, so that rounding in the odds moves no gain.
        let share = ((odds - ODDS[0]) / (ODDS[1] - ODDS[0]) * 4.0).round().clamp(0.0, 4.0) / 4.0;
        if share == 0.0 {
            return (mean, 0.0);
        }
        let doubt = (1.0 - share) * distance + BEND * (variance - DRIFT * ahead) - of_mean
            + self.rate.norm_sqr() * unmeasured * unmeasured;
        (mean + (line.gain - mean) * share, share * doubt)
    }
}
