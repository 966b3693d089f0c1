//! One simulated antenna's samples.

use std::f64::consts::SQRT_2;

use bytemuck::{cast_slice, cast_slice_mut};
use kahn_dsp::beamform::SPECTRA_PER_POWER;
use kahn_dsp::{BLOCK_SAMPLES, CHANNELS, Isa, Noise, STREAM_DEVIATION, synthesize};
use kahn_process::prelude::*;
use num_complex::Complex64;

use super::draws::{Draws, Topic};
use super::geometry::{phasor, steering};
use super::streams::{Stream, WAVE_AMPLITUDE};
use super::{Catalogue, Position, Pulse, Simulation};
use crate::band::{Band, Sideband};
use crate::elements::Sample;
use crate::spares;
use crate::units::RAW_DEVIATION;

/// A tone's power over the noise in its channel.
const TONE_POWER: f64 = 10.0;

/// A storm's power over the noise, during a burst.
const BURST_POWER: f64 = 9.0;

/// A pulse's energy in each channel of its beam, in standard deviations of one beam value.
const PULSE_ENERGY: f64 = 16.0;

/// An antenna under a simulated sky.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SimulatedAntenna {
    /// The sky.
    pub simulation: Simulation,
    /// The input's number.
    pub number: usize,
    /// Metres east, north and up from the middle of the array.
    pub position: Position,
    /// 0 or 1. Sources are unpolarised, and all else is the same in both.
    #[serde(default, skip_serializing_if = "crate::band::is::<0>")]
    pub polarisation: usize,
    /// Its cable's delay in seconds, which turns every channel as it does the centre frequency.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay: Option<f64>,
}

impl SimulatedAntenna {
    /// Its samples during a block.
    pub fn block(self, isa: Isa, catalogue: &Catalogue, block: u64) -> Token<Sample> {
        let mut gain =
            self.simulation.gain(self.number).at(self.simulation.band, block) * f64::from(RAW_DEVIATION);
        if let Some(delay) = self.delay {
            gain *= phasor(-self.simulation.band.centre_frequency * delay);
        }
        let streams: Vec<_> = (self.shares(catalogue, block).into_iter())
            .map(|(stream, share)| (stream.samples(isa, self.simulation, block), share * gain))
            .collect();
        let sources: Vec<_> = (streams.iter())
            .map(|(samples, weight)| kahn_dsp::Source {
                samples: cast_slice(samples),
                weight: [weight.re as f32, weight.im as f32],
            })
            .collect();
        let key = [self.simulation.seed, Topic::AntennaNoise.with(self.number as u64), block];
        let noise = Noise { key, deviation: gain.norm_sqr().sqrt() as f32 };
        let mut samples = spares::take(BLOCK_SAMPLES);
        synthesize(isa, noise, &sources, cast_slice_mut(samples.make_mut()));
        if self.simulation.band.sideband == Sideband::Lower {
            samples.make_mut().iter_mut().for_each(Sample::mirror);
        }
        samples
    }

    /// The streams that it receives, and their weights for noise of deviation 1.
    fn shares(self, catalogue: &Catalogue, block: u64) -> Vec<(Stream, Complex64)> {
        let Self { simulation, number, position, polarisation, .. } = self;
        let band = simulation.band;
        let noise_share = |power: f64| power.sqrt() / f64::from(STREAM_DEVIATION);
        let wave_share = |power: f64| power.sqrt() * SQRT_2 / WAVE_AMPLITUDE;
        let seconds = (block as f64 + 0.5) * band.block_seconds();
        let from =
            |direction| steering(position, catalogue.turned(direction, seconds), band.centre_frequency);
        let mut draws = Draws::new(simulation.seed, Topic::InterferencePhase, number as u64);
        let nearby = phasor(draws.between(0.0, 1.0));

        let mut shares = vec![(
            Stream::Tones,
            nearby * wave_share(TONE_POWER / (CHANNELS / simulation.tone_width()) as f64),
        )];
        for (index, source) in catalogue.sources.iter().enumerate() {
            if catalogue.turned(source.direction, seconds)[2] > 0.0 {
                shares.push((
                    Stream::Source(polarisation << 16 | index),
                    from(source.direction) * noise_share(source.flux),
                ));
            }
        }
        if simulation.storms(block..block + 1).any(|storm| storm.covers(position)) {
            shares.push((Stream::Storm, nearby * noise_share(BURST_POWER)));
        }
        for pulse in simulation.pulses(block..block + 1, catalogue.beams.len()) {
            let power = pulse_power(band, pulse, simulation.antennas);
            shares.push((Stream::Pulse, from(catalogue.beams[pulse.beam]) * wave_share(power)));
        }
        shares
    }
}

/// A pulse's power over one antenna's noise. A beam gains a factor of `antennas` on it.
fn pulse_power(band: Band, pulse: Pulse, antennas: usize) -> f64 {
    let deviation = 1.0 / (SPECTRA_PER_POWER as f64).sqrt();
    PULSE_ENERGY * deviation / (pulse.sweep_seconds(band) / band.power_seconds() * antennas as f64)
}
