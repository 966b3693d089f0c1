//! Where the antennas, sources and beams are, and the phases that follow from it.
//!
//! A wave from direction `d` reaches the antenna at `r` with the factor
//! `a(r, d) = exp(2 pi i f (r . d) / 299792458)`. `f` is the channel's frequency if the manifest says
//! `wideband`, and otherwise the centre frequency. With a `pole`, a direction turns about it by
//! `-2 pi t / 86164.0905` after `t` seconds; without one it stays.

use std::f64::consts::{PI, TAU};

use kahn_process::prelude::*;
use num_complex::Complex64;

use super::draws::{Draws, Topic};
use crate::band::Band;

/// Metres east, north and up from the middle of the array.
pub type Position = [f64; 3];

/// A unit vector: east, north and up.
pub type Direction = [f64; 3];

const LIGHT_SPEED: f64 = 299_792_458.0;
const SIDEREAL_DAY: f64 = 86_164.090_5;

/// The mean distance between neighbours in a seeded layout.
const SPACING: f64 = 6.0;
const SEEDED_FLUXES: [f64; 3] = [0.12, 0.06, 0.03];

/// `exp(2 pi i turns)`, with the same bits on every machine.
pub(crate) fn phasor(turns: f64) -> Complex64 {
    let (im, re) = libm::sincos(TAU * (turns - turns.round()));
    Complex64::new(re, im)
}

/// Point `index` of a sunflower spiral, in which `n` points fill a disc of radius `sqrt(n)` evenly.
fn sunflower(index: usize) -> Complex64 {
    const GOLDEN_TURN: f64 = 0.381_966_011_250_105;
    phasor(index as f64 * GOLDEN_TURN) * (index as f64 + 0.5).sqrt()
}

fn above_horizon(cosines: Complex64) -> Direction {
    [cosines.re, cosines.im, (1.0 - cosines.norm_sqr()).sqrt()]
}

fn dot(a: [f64; 3], b: [f64; 3]) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

/// The distance from the middle of the array to its farthest antenna.
pub fn array_radius(positions: &[Position]) -> f64 {
    positions.iter().map(|&position| dot(position, position)).fold(0.0, f64::max).sqrt()
}

/// The antennas' positions.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Layout {
    /// A spiral, shaken by a wavelength so that it has no grating lobes.
    Seeded {
        /// Chooses the shaking.
        seed: u64,
        /// How many there are.
        antennas: usize,
    },
    /// Metres east, north and up from the middle of the array.
    Listed(Vec<Position>),
}

impl Layout {
    /// How many antennas there are.
    pub fn antennas(&self) -> usize {
        match self {
            Self::Seeded { antennas, .. } => *antennas,
            Self::Listed(positions) => positions.len(),
        }
    }

    /// Every antenna's position.
    pub fn positions(&self) -> Vec<Position> {
        match *self {
            Self::Seeded { seed, antennas } => {
                let position = |antenna| {
                    let mut draws = Draws::new(seed, Topic::Position, antenna as u64);
                    let place = sunflower(antenna) * (SPACING / PI.sqrt());
                    [place.re + draws.between(-2.0, 2.0), place.im + draws.between(-2.0, 2.0), 0.0]
                };
                (0..antennas).map(position).collect()
            }
            Self::Listed(ref positions) => positions.clone(),
        }
    }
}

/// A point source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Source {
    /// Where it is when the observation starts.
    pub direction: Direction,
    /// Its power in one antenna, as a fraction of that antenna's noise.
    pub flux: f64,
}

/// The sky model and the beams.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Catalogue {
    /// The sources that gains are solved against.
    pub sources: Vec<Source>,
    /// Where the beams point when the observation starts.
    pub beams: Vec<Direction>,
    /// The celestial pole that the sky turns about. Without one it stands still.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pole: Option<Direction>,
    /// Whether each channel has the phases of its own frequency, as real antennas give. Generators give
    /// every channel those of the centre frequency.
    pub wideband: bool,
    /// Where the point whose fringes are stopped is when the observation starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phase_centre: Option<Direction>,
}

impl Catalogue {
    /// Where something that was in `direction` at the start is `seconds` later.
    pub fn turned(&self, direction: Direction, seconds: f64) -> Direction {
        let Some(pole) = self.pole else { return direction };
        let Complex64 { re: cos, im: sin } = phasor(-seconds / SIDEREAL_DAY);
        let along = dot(pole, direction) * (1.0 - cos);
        [0, 1, 2].map(|axis| {
            let (next, last) = ((axis + 1) % 3, (axis + 2) % 3);
            let across = pole[next] * direction[last] - pole[last] * direction[next];
            direction[axis] * cos + across * sin + pole[axis] * along
        })
    }

    /// Where the phase centre is after `seconds`, or zeros if there is none.
    pub(crate) fn centre_at(&self, seconds: f64) -> Direction {
        self.phase_centre.map_or([0.0; 3], |centre| self.turned(centre, seconds))
    }

    /// [`Catalogue::turned`], less the phase centre: what the phases follow once fringes are stopped.
    pub(crate) fn offset(&self, direction: Direction, seconds: f64) -> Direction {
        let (turned, centre) = (self.turned(direction, seconds), self.centre_at(seconds));
        [0, 1, 2].map(|axis| turned[axis] - centre[axis])
    }

    /// The frequency whose phases `channel` has.
    pub fn phase_frequency(&self, band: Band, channel: usize) -> f64 {
        if self.wideband { band.channel_frequency(channel) } else { band.centre_frequency }
    }
}

/// How much sooner a wave from `direction` reaches `position` than the middle of the array.
pub(crate) fn lead_seconds(position: Position, direction: Direction) -> f64 {
    dot(position, direction) / LIGHT_SPEED
}

/// The most blocks over which no baseline's fringes turn so far under a turning sky that it loses 2% of a source.
pub(crate) fn steady_blocks(band: Band, positions: &[Position]) -> u64 {
    const TURNS: f64 = 0.11;
    ((TURNS / (fringe_rate(band, positions) * band.block_seconds())) as u64).max(1)
}

/// The most turns that a baseline's fringes make in a second.
pub(crate) fn fringe_rate(band: Band, positions: &[Position]) -> f64 {
    let extent = |axis: usize| {
        let metres = positions.iter().map(|position| position[axis]);
        metres.clone().fold(f64::MAX, f64::min).midpoint(metres.fold(f64::MIN, f64::max))
    };
    let middle = [0, 1, 2].map(extent);
    let offsets: Vec<_> = positions.iter().map(|at| [0, 1, 2].map(|axis| at[axis] - middle[axis])).collect();
    let wavelengths =
        2.0 * array_radius(&offsets) * (band.centre_frequency + band.sample_rate / 2.0) / LIGHT_SPEED;
    wavelengths * TAU / SIDEREAL_DAY
}

/// The phase with which a wave from `direction` reaches `position`.
pub(crate) fn steering(position: Position, direction: Direction, frequency: f64) -> Complex64 {
    phasor(dot(position, direction) * frequency / LIGHT_SPEED)
}

/// A [`Catalogue`], or the seed of one.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Field {
    /// Beams about the zenith, and three sources outside them, in a sky that stands still.
    Seeded {
        /// Chooses the sources' directions.
        seed: u64,
        /// How many beams there are.
        beams: usize,
    },
    /// Given in full.
    Listed(Catalogue),
}

impl Field {
    /// How many beams there are.
    pub fn beams(&self) -> usize {
        match self {
            Self::Seeded { beams, .. } => *beams,
            Self::Listed(catalogue) => catalogue.beams.len(),
        }
    }

    /// The sources and beams.
    pub fn catalogue(&self) -> Catalogue {
        match *self {
            Self::Seeded { seed, beams } => {
                // A source in a beam would drown its pulses, and one beside another would hide in the image.
                let source = |(index, flux)| {
                    let mut draws = Draws::new(seed, Topic::Source, index as u64);
                    let azimuth = (index as f64 + draws.between(0.0, 0.6)) / SEEDED_FLUXES.len() as f64;
                    Source { direction: above_horizon(phasor(azimuth) * draws.between(0.4, 0.7)), flux }
                };
                let beam = |index| above_horizon(sunflower(index) * (0.25 / (beams as f64).sqrt()));
                Catalogue {
                    sources: SEEDED_FLUXES.into_iter().enumerate().map(source).collect(),
                    beams: (0..beams).map(beam).collect(),
                    pole: None,
                    wideband: false,
                    phase_centre: None,
                }
            }
            Self::Listed(ref catalogue) => catalogue.clone(),
        }
    }
}
