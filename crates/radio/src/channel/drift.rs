//! Follows a gain that may stand still, step or drift, to where it will be when it is applied.
//!
//! A few noisy fits cannot tell which it does. So a Kalman filter follows each course that it may be on, each counts by
//! how well it has foretold the fits, and what they disagree by is part of the error: interacting multiple models.
//!
//! There are four courses: it has long stood still, has lately stepped or stopped, drifts steadily, or has
//! lately changed its rate. Between fits they pass into each other. The gain is their mean, in favour of the
//! likeliest, and its variance includes what they disagree by. A fit that is four standard errors from all of
//! them restarts them. The gain is read off in the middle of the integration that it will be applied to, and
//! is what steps 3, 5 and 6 of `estimates` go by. While there is no fit it stands still, and its rate adds to
//! the error.

use bytemuck::{Pod, Zeroable};
use num_complex::Complex32;

use super::estimates::JUMP;
use super::hindsight::TOLERANCE;
use super::least_squares::Fit;

/// The courses. A gain has long stood still, has lately stepped or stopped, drifts steadily, or has lately changed its rate.
const STILL: usize = 0;
const STEPPED: usize = 1;
const STEADY: usize = 2;
const BENT: usize = 3;

/// A way from one course to another, between two fits.
struct Change {
    from: usize,
    to: usize,
    chance: f32,
    /// The variances that it adds to the gain and to its move from fit to fit, where a fit has 1. Much smaller changes
    /// would not matter, and much larger ones are jumps.
    step: f32,
    bend: f32,
}

// The numbers from here on are fitted to the true errors of random nights, quiet and troubled.

const CHANGES: [Change; 12] = {
    const fn way(from: usize, to: usize, chance: f32, step: f32, bend: f32) -> Change {
        Change { from, to, chance, step, bend }
    }
    [
        way(STILL, STILL, 0.9855, 0.0, 0.0),
        way(STILL, STEPPED, 0.0005, 64.0, 0.0),
        way(STILL, STEADY, 0.01, 0.0, 0.2),
        way(STILL, BENT, 0.004, 0.0, 0.1),
        way(STEPPED, STILL, 0.015, 0.0, 0.0),
        way(STEPPED, STEPPED, 0.905, 0.0, 0.0),
        way(STEPPED, BENT, 0.08, 0.0, 0.1),
        way(STEADY, STEPPED, 0.04, 0.0, 0.0),
        way(STEADY, STEADY, 0.96, 0.0, 0.0),
        way(BENT, STEPPED, 0.04, 0.0, 0.0),
        way(BENT, STEADY, 0.0125, 0.0, 0.0),
        way(BENT, BENT, 0.9475, 0.0, 0.01),
    ]
};

/// The courses' chances at first, and the `bend` of a drift that is there from the start.
const FIRST_CHANCES: [f32; 4] = [0.6988, 0.001, 0.3, 0.0002];
const FIRST_BEND: f32 = 0.04;

/// A poor fit makes no large change likelier, so changes are measured in at most this relative variance.
const COARSEST: f32 = 0.002;

/// A course with less of a chance is followed, but has no say in the gain that is applied.
const UNLIKELY: f32 = 0.07;

/// A Kalman filter for a gain and its slope, and the chance that it is the right one.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Course {
    gain: Complex32,
    /// For each second.
    slope: Complex32,
    /// The gain's variance, its covariance with the slope, and the slope's variance.
    variances: [f32; 3],
    chance: f32,
}

impl Course {
    /// The slope turns with the gain.
    fn after(self, seconds: f32) -> Self {
        let [own, both, slope] = self.variances;
        let mut factor = Complex32::ONE;
        if self.slope != Complex32::ZERO {
            let change = self.slope / self.gain * seconds;
            let (sin, cos) = libm::sincosf(change.im);
            factor = Complex32::new(cos, sin) * libm::expf(change.re.clamp(-1.0, 1.0));
        }
        let variances = [own + seconds * (2.0 * both + seconds * slope), both + seconds * slope, slope];
        Self { gain: self.gain * factor, slope: self.slope * factor, variances, ..self }
    }

    /// `noise` is the variance of a fit that comes so many seconds after the last.
    fn changed(self, change: &Change, noise: f32, seconds: f32) -> Self {
        let [own, both, slope] = self.variances;
        let (own, chance) = (own + change.step * noise, self.chance * change.chance);
        if change.to < STEADY {
            return Self { slope: Complex32::ZERO, variances: [own, 0.0, 0.0], chance, ..self };
        }
        let more = change.bend * noise / (seconds * seconds);
        Self { variances: [own, both, slope + more], chance, ..self }
    }

    /// The one course that has the mean and the variances of these together.
    fn merged(all: impl Iterator<Item = Self> + Clone) -> Self {
        let mut sum = Self { chance: all.clone().map(|it| it.chance).sum(), ..Self::zeroed() };
        for own in all.clone() {
            sum.gain += own.gain * (own.chance / sum.chance);
            sum.slope += own.slope * (own.chance / sum.chance);
        }
        for own in all {
            let (gain, slope) = (own.gain - sum.gain, own.slope - sum.slope);
            let apart = [gain.norm_sqr(), (gain * slope.conj()).re, slope.norm_sqr()];
            for ((total, variance), apart) in sum.variances.iter_mut().zip(own.variances).zip(apart) {
                *total += (variance + apart) * (own.chance / sum.chance);
            }
        }
        sum
    }

    /// The same in favour of the likeliest, so that the others add next to nothing to a steady gain's noise.
    fn verdict(all: [Self; 4]) -> Self {
        let say = |chance: f32| chance * chance.sqrt();
        Self::merged(all.map(|own| Self { chance: say((own.chance - UNLIKELY).max(0.0)), ..own }).into_iter())
    }

    /// How many variances a fit is from it.
    fn surprise(&self, fit: &Fit) -> f32 {
        (fit.gain - self.gain).norm_sqr() / (self.variances[0] + fit.variance)
    }

    fn corrected(self, fit: &Fit) -> Self {
        let ([own, both, slope], step) = (self.variances, fit.gain - self.gain);
        let total = own + fit.variance;
        let rest = fit.variance / total;
        Self {
            gain: self.gain + step * (own / total),
            slope: self.slope + step * (both / total),
            variances: [own * rest, both * rest, (slope - both * (both / total)).max(0.0)],
            chance: self.chance * libm::expf(-self.surprise(fit).min(3.0 * JUMP)) * rest,
        }
    }
}

/// What a gain may be doing.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Drift {
    /// In the middle of the last fit. All zeros if it is not followed.
    courses: [Course; 4],
    /// Seconds from there to that fit's end.
    half: f32,
}

impl Drift {
    pub const NONE: Self = {
        let (gain, slope) = (Complex32::ZERO, Complex32::ZERO);
        Self { courses: [Course { gain, slope, variances: [0.0; 3], chance: 0.0 }; 4], half: 0.0 }
    };

    /// From a gain and its variance, which were measured in the last `seconds`.
    pub fn new(gain: Complex32, variance: f32, seconds: f32) -> Self {
        let fastest = TOLERANCE / (2.0 * seconds);
        let slopes = [
            0.0,
            0.0,
            FIRST_BEND * variance.min(COARSEST * gain.norm_sqr()) / (seconds * seconds),
            fastest * fastest * gain.norm_sqr(),
        ];
        let course = |at: usize| Course {
            gain,
            slope: Complex32::ZERO,
            variances: [variance, 0.0, slopes[at]],
            chance: FIRST_CHANCES[at],
        };
        Self { courses: std::array::from_fn(course), half: seconds / 2.0 }
    }

    pub fn is_followed(&self) -> bool {
        self.half > 0.0
    }

    pub fn turn(&mut self, turn: Complex32) {
        for course in &mut self.courses {
            (course.gain, course.slope) = (course.gain * turn, course.slope * turn);
        }
    }

    /// Takes in a fit of the last `seconds`, which ends `age` seconds after the one before, and gives the gain and its
    /// variance. By then the gain has wandered by the variance `wander`, on any course.
    pub fn take_in(&mut self, fit: &Fit, seconds: f32, age: f32, wander: f32) -> (Complex32, f32) {
        let gap = self.half + age - seconds / 2.0;
        let noise = fit.variance.min(COARSEST * self.courses[STILL].gain.norm_sqr());
        let foretold: [Course; 4] = std::array::from_fn(|to| {
            let ways = CHANGES.iter().filter(|change| change.to == to);
            let mut course =
                Course::merged(ways.map(|way| self.courses[way.from].changed(way, noise, gap))).after(gap);
            course.variances[0] += wander;
            course
        });
        self.courses = if foretold.iter().all(|course| course.surprise(fit) > JUMP) {
            Self::jumped(foretold, fit, gap)
        } else {
            foretold.map(|course| course.corrected(fit))
        };
        let total: f32 = self.courses.iter().map(|course| course.chance).sum();
        self.courses.iter_mut().for_each(|course| course.chance = (course.chance / total).max(1e-6));
        self.half = seconds / 2.0;
        let now = Course::verdict(self.courses);
        (now.gain, now.variances[0])
    }

    /// Every course goes on from the fit. A small jump may be the start of another rate.
    fn jumped(foretold: [Course; 4], fit: &Fit, gap: f32) -> [Course; 4] {
        let expected = Course::merged(foretold.into_iter()).gain;
        let mut courses = foretold.map(|course| Course {
            gain: fit.gain,
            slope: course.slope * fit.gain / course.gain,
            variances: [fit.variance, 0.0, course.variances[2] * (fit.gain / course.gain).norm_sqr()],
            ..course
        });
        let step = (fit.gain - expected).norm_sqr();
        if step <= TOLERANCE * TOLERANCE * expected.norm_sqr() {
            courses[BENT].variances[2] += step / (4.0 * gap * gap);
        }
        courses
    }

    /// The gain so many seconds `ahead` of the last fit's end, and what that adds to the relative variance of the `last`
    /// one. It is not followed through the further seconds that are `unmeasured`.
    pub fn follow(&self, last: Complex32, variance: f32, ahead: f32, unmeasured: f32) -> (Complex32, f32) {
        if !self.is_followed() || variance.is_infinite() {
            return (last, 0.0);
        }
        let then = Course::verdict(self.courses.map(|course| course.after(self.half + ahead)));
        let more = then.variances[0] - variance + then.slope.norm_sqr() * unmeasured * unmeasured;
        (then.gain, more / last.norm_sqr())
    }
}
