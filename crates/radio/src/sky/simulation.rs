//! What a seed puts in the sky, and when: gains, interference and pulses.
//!
//! | part | what a seed gives |
//! | --- | --- |
//! | antennas | a spiral with neighbours about 6 m apart: 234 m across at full size |
//! | noise | fresh for every antenna and sample, with a deviation of 16 in each part |
//! | sources | three, with 12%, 6% and 3% of an antenna's noise power, 24° to 44° from the zenith |
//! | beams | spread over the 14° about the zenith |
//! | gains | amplitudes of 0.8 to 1.2 and phases within 36°, swinging by 5% and 14° every ten minutes |
//! | background RFI | five tones, each at ten times its channel's noise, that hop every 8 to 28 blocks: 2% of the data |
//! | storms | one in every 15 s. Bursts across the band reach the antennas in a circle of up to 16% of the array's area. Their lengths have a Pareto tail, from 0.6 s to 45 s |
//! | pulses | one in every 20 s, from the middle of a beam, with a dispersion measure of 60 to 290 and about the same signal-to-noise ratio in any array. One in every minute has nine echoes, which hold its verdict for the full 6 s if `echo_gap` is set, as it is without an array file |

use std::ops::Range;

use kahn_dsp::CHANNELS;
use kahn_process::prelude::*;
use num_complex::Complex64;

use super::draws::{Draws, Topic};
use super::geometry::{Position, phasor};
use crate::band::Band;

/// Each transmitter keeps to its own part of the band, so that exactly this many channels (2%) are hit.
const TRANSMITTERS: usize = 5;

/// One storm starts in each run of this many blocks (15 s).
const STORM_SLOT: u64 = 143;
const SHORTEST_STORM: f64 = 6.0;
const LONGEST_STORM: u64 = 3 * STORM_SLOT;

/// One pulse, with its echoes and its verdict, falls within each slot.
const PULSE_SLOT_SECONDS: f64 = 20.0;
const SLOTS_A_MINUTE: u64 = 3;
/// Enough to hold a candidate open to its deadline, and too few to open another after it.
const TRAIN_ECHOES: u32 = 9;

/// An antenna's complex gain, which swings slowly about a mean.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct GainDrift {
    /// The mean amplitude.
    pub amplitude: f64,
    /// The mean phase, in turns.
    pub phase: f64,
    /// Where in its cycle the swing starts, in turns.
    pub cycle: f64,
}

impl GainDrift {
    /// The gain during a block.
    pub fn at(self, band: Band, block: u64) -> Complex64 {
        let swing = phasor(self.cycle + block as f64 * band.block_seconds() / 600.0);
        phasor(self.phase + 0.04 * swing.im) * (self.amplitude * (1.0 + 0.05 * swing.re))
    }
}

/// Background interference: a steady tone in one channel, which every antenna receives.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Tone {
    /// The channel at whose centre it lies.
    pub channel: usize,
    /// When it is on.
    pub blocks: Range<u64>,
}

/// Bursts of noise across the band, which the antennas within a circle receive.
#[derive(Clone, Debug, Serialize)]
pub struct Storm {
    /// When it rages.
    pub blocks: Range<u64>,
    /// Metres east and north.
    pub centre: [f64; 2],
    /// In metres.
    pub radius: f64,
}

impl Storm {
    /// Whether an antenna lies within it.
    pub fn covers(&self, position: Position) -> bool {
        let offset = Complex64::new(position[0] - self.centre[0], position[1] - self.centre[1]);
        offset.norm_sqr() <= self.radius * self.radius
    }
}

/// A dispersed impulse from the middle of a beam.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Pulse {
    /// When it reaches the top channel, in seconds.
    pub time: f64,
    /// Its dispersion measure.
    pub measure: f64,
    /// The beam.
    pub beam: usize,
    /// How many weaker copies follow it.
    pub echoes: u32,
}

impl Pulse {
    /// The time from one echo to the next.
    pub const ECHO_SECONDS: f64 = 0.37;

    /// An echo's power over the pulse's.
    pub const ECHO_POWER: f64 = 0.6;

    /// The time that it takes to cross the band.
    pub fn sweep_seconds(self, band: Band) -> f64 {
        band.dispersion_delay(self.measure, 0)
    }

    /// When its last echo leaves the band.
    pub fn end(self, band: Band) -> f64 {
        self.time + f64::from(self.echoes) * Self::ECHO_SECONDS + self.sweep_seconds(band)
    }
}

/// The simulated sky of one array.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Simulation {
    /// Chooses everything.
    pub seed: u64,
    /// How many antennas the array has. Pulses are scaled to be equally strong in any array's beams.
    pub antennas: usize,
    /// The array's radius in metres, which storms are scaled to.
    pub radius: f64,
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// How often the band's channels are halved from 256. Tones keep to the middles of those that are left.
    #[serde(default, skip_serializing_if = "crate::band::is::<0>")]
    pub halvings: usize,
}

impl Simulation {
    /// An antenna's gain. Phases stay within a radian, so beams work before the first solution.
    pub fn gain(self, antenna: usize) -> GainDrift {
        let mut draws = Draws::new(self.seed, Topic::Gain, antenna as u64);
        GainDrift {
            amplitude: draws.between(0.8, 1.2),
            phase: draws.between(-0.1, 0.1),
            cycle: draws.between(0.0, 1.0),
        }
    }

    /// The width of a tone's channel, in 256ths of the band.
    pub(super) fn tone_width(self) -> usize {
        1 << self.halvings.min(2)
    }

    /// The tones that are on during a block.
    pub fn tones(self, block: u64) -> [Tone; TRANSMITTERS] {
        const BAND: usize = CHANNELS / TRANSMITTERS;
        std::array::from_fn(|transmitter| {
            let dwell = 8 + 5 * transmitter as u64;
            let hop = block / dwell;
            let mut draws =
                Draws::new(self.seed, Topic::Tone, hop * TRANSMITTERS as u64 + transmitter as u64);
            let channel = transmitter * BAND + draws.below(BAND);
            Tone { channel: channel - channel % self.tone_width(), blocks: hop * dwell..(hop + 1) * dwell }
        })
    }

    /// The storms that overlap `blocks`. Their lengths have a Pareto tail.
    pub fn storms(self, blocks: Range<u64>) -> impl Iterator<Item = Storm> {
        let slots = blocks.start.saturating_sub(LONGEST_STORM) / STORM_SLOT..blocks.end.div_ceil(STORM_SLOT);
        let storm = move |slot| {
            let mut draws = Draws::new(self.seed, Topic::Storm, slot);
            let start = slot * STORM_SLOT + draws.below(STORM_SLOT as usize) as u64;
            let length = ((SHORTEST_STORM / (1.0 - draws.between(0.0, 1.0))) as u64).min(LONGEST_STORM);
            let centre = phasor(draws.between(0.0, 1.0)) * (self.radius * draws.between(0.0, 0.6).sqrt());
            let radius = self.radius * draws.between(0.25, 0.4);
            Storm { blocks: start..start + length, centre: [centre.re, centre.im], radius }
        };
        slots
            .map(storm)
            .filter(move |storm| storm.blocks.start < blocks.end && blocks.start < storm.blocks.end)
    }

    /// The pulses that overlap `blocks`. One in each minute has a train of echoes.
    pub fn pulses(self, blocks: Range<u64>, beams: usize) -> impl Iterator<Item = Pulse> {
        let [start, end] = [blocks.start, blocks.end].map(|block| block as f64 * self.band.block_seconds());
        // At low frequencies, a sweep must still fit in its slot.
        let scale = (Band::SEEDED.dispersion_delay(1.0, 0) / self.band.dispersion_delay(1.0, 0)).min(1.0);
        let pulse = move |slot: u64| {
            let mut draws = Draws::new(self.seed, Topic::Pulse, slot);
            let train =
                Draws::new(self.seed, Topic::Train, slot / SLOTS_A_MINUTE).below(SLOTS_A_MINUTE as usize);
            Pulse {
                time: slot as f64 * PULSE_SLOT_SECONDS + draws.between(2.0, 12.0),
                measure: draws.between(60.0, 290.0) * scale,
                beam: draws.below(beams),
                echoes: if slot % SLOTS_A_MINUTE == train as u64 { TRAIN_ECHOES } else { 0 },
            }
        };
        let slots = (start / PULSE_SLOT_SECONDS) as u64..=(end / PULSE_SLOT_SECONDS) as u64;
        slots.map(pulse).filter(move |pulse| pulse.time < end && start < pulse.end(self.band))
    }
}
