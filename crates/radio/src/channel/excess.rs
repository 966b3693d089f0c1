//! What fits leave unexplained beyond their noise, as a source does that the model lacks. It is the same in one
//! integration after another, so the error that it puts in a gain does not average down.
//!
//! The stated error adds the fits' **excess** of misfit over the `(1 - r)^2` that noise leaves, which doesn't
//! average down. It counts beyond its own noise, as the variance that as much noise would give. That is
//! multiplied by the height of the side lobe that the missing source lies in, which shows in how the
//! antennas' excesses differ, and is raised for few antennas.

use bytemuck::{Pod, Zeroable};

use super::least_squares::FEWEST_ANTENNAS;
use crate::median;

/// By how many standard errors one antenna's excess must show before the rest of it counts.
const OWN_ERRORS: f32 = 3.0;

/// The same for the array's, and for what few antennas multiply that by.
const SHARED_ERRORS: [f32; 2] = [0.5, 2.0];

/// One antenna adds at most this to the excesses' relative spread, so that a fault of its own is no side lobe.
const FURTHEST: f32 = 9.0;

// The next three are fitted to the true errors in random arrays and skies.

/// The most that is added to a lobe's height, where the average is 1, because many faint sources show only half of theirs.
const CROWD: f32 = 0.6;

/// The height that is taken as far as noise hides the spread.
const UNSEEN_LOBE: f32 = 2.0;

/// What the gains of four antennas hide, for each part that shows.
const HIDDEN: f32 = 4.0;

/// That of one antenna's baselines.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Excess {
    /// The relative variance that as much noise would give the gain.
    pub size: f32,
    /// That of `size` if it is 0, and what each unit of it adds.
    pub variance: f32,
    pub growth: f32,
}

impl Excess {
    pub const NONE: Self = Self { size: 0.0, variance: 0.0, growth: 0.0 };

    /// Averages in that of a fit, which has this share in the gain.
    pub fn take_in(&mut self, new: Self, share: f32) {
        let rest = 1.0 - share;
        self.size = rest * self.size + share * new.size;
        self.variance = rest * rest * self.variance + share * share * new.variance;
        self.growth = rest * rest * self.growth + share * share * new.growth;
    }

    /// The relative variance that noise gives one fit.
    pub fn noise(self) -> f32 {
        if self.growth > 0.0 { 2.0 * self.variance / self.growth } else { 0.0 }
    }

    /// [`Self::shared`] for each unit of an antenna's [noise](Self::noise). Where baselines have unequal weights, so have the
    /// antennas, and that is no side lobe.
    pub fn shared_by_noise(all: &[Self]) -> f32 {
        let relative = all.iter().filter(|own| own.noise() > 0.0).map(|&own| {
            let unit = 1.0 / own.noise();
            Self { size: own.size * unit, variance: own.variance * unit * unit, growth: own.growth * unit }
        });
        Self::shared(&Vec::from_iter(relative))
    }

    /// The relative variance that these antennas' excesses show in all of their gains.
    pub fn shared(all: &[Self]) -> f32 {
        let usual =
            |of: &dyn Fn(&Self) -> f32| median(&mut Vec::from_iter(all.iter().map(of))).unwrap_or(0.0);
        let noise = usual(&|own| own.variance);
        if noise == 0.0 {
            return 0.0;
        }
        let weight = |own: &Self| noise / own.variance.max(noise);
        let count: f32 = all.iter().map(weight).sum();
        let mean_of =
            |of: &dyn Fn(&Self) -> f32| all.iter().map(|own| weight(own) * of(own)).sum::<f32>() / count;
        let mean = mean_of(&|own| own.size);
        // Each baseline is in two of them.
        let [size, certain] =
            SHARED_ERRORS.map(|errors| (mean - errors * (2.0 * noise / count).sqrt()).max(0.0));
        if size == 0.0 {
            return 0.0;
        }
        // A source goes into the gains by the height of the model's side lobe that it lies in, and the antennas' excesses
        // then differ by as much. Between lobes it leaves the gains nearly right, however large the excess is.
        let chance = (noise + usual(&|own| own.growth) * mean) / (mean * mean);
        let square = |own: &Self| (own.size / mean - 1.0) * (own.size / mean - 1.0);
        let spread = mean_of(&|own| square(own).min(FURTHEST * (1.0 + chance)));
        let height = (count * (spread - chance) / 2.0).max(0.0);
        let shown = height + (height + FEWEST_ANTENNAS as f32 / count).min(CROWD);
        let lobe = UNSEEN_LOBE + (shown - UNSEEN_LOBE) / (1.0 + count * chance * chance / 2.0);
        // The fewer the antennas, the more of it their gains take up, and the less is left to show.
        let spare = (count - FEWEST_ANTENNAS as f32).max(1.0);
        lobe * (size + certain * HIDDEN / (spare * spare))
    }

    /// What it adds to the gain's relative variance.
    pub fn bias(self, shared: f32) -> f32 {
        shared.max(self.size - OWN_ERRORS * (self.variance + self.growth * self.size.max(0.0)).sqrt())
    }
}
