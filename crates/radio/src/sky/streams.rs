//! The signals that all antennas share, a block at a time. A thread makes each once for all its antennas.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytemuck::cast_slice_mut;
use kahn_dsp::{BLOCK_SAMPLES, CHANNELS, Ci8, Isa, Noise, STREAM_DEVIATION, synthesize};
use kahn_process::Token;
use num_complex::Complex64;

use super::draws::Topic;
use super::geometry::phasor;
use super::{Pulse, Simulation};
use crate::band::Band;
use crate::elements::{BLOCK_BYTES, Sample};
use crate::spares;
use crate::units::DISPERSION;

/// The amplitude of one tone or chirp in its stream. Five fit in 8 bits.
pub const WAVE_AMPLITUDE: f64 = 24.0;

/// Enough for antennas that are eight blocks apart.
const MEMO_STREAMS: usize = 48;

/// The most that a thread keeps.
pub const MEMO_BYTES: usize = MEMO_STREAMS * BLOCK_BYTES;

/// A storm's burst fills the first eighth of every run of this many samples.
const BURST_PERIOD: usize = 128 * CHANNELS;

/// A chirp's frequency is held for this many samples, over which its phase errs by under 0.02 radians.
const CHIRP_STEP: usize = 64;

/// One shared signal.
#[derive(Clone, Copy, PartialEq)]
pub enum Stream {
    Source(usize),
    Tones,
    Storm,
    Pulse,
}

/// A seed, a band, its halvings, a stream and a block.
type Key = (u64, Band, usize, Stream, u64);

thread_local! {
    /// The most recently used comes first.
    static MEMO: RefCell<VecDeque<(Key, Token<Sample>)>> = const { RefCell::new(VecDeque::new()) };
}

impl Stream {
    /// Its samples during a block. Of the tones, which repeat, it gives one period.
    pub fn samples(self, isa: Isa, simulation: Simulation, block: u64) -> Token<Sample> {
        let key = (simulation.seed, simulation.band, simulation.halvings, self, block);
        MEMO.with_borrow_mut(|memo| {
            let known = memo.iter().position(|(known, _)| *known == key).and_then(|index| memo.remove(index));
            let (_, samples) = known.unwrap_or_else(|| {
                let mut samples = spares::take(if self == Self::Tones { CHANNELS } else { BLOCK_SAMPLES });
                self.fill(isa, simulation, block, cast_slice_mut(samples.make_mut()));
                (key, samples)
            });
            memo.truncate(MEMO_STREAMS - 1);
            memo.push_front((key, samples.clone()));
            samples
        })
    }

    fn fill(self, isa: Isa, simulation: Simulation, block: u64, out: &mut [Ci8]) {
        let noise = |topic: Topic, index: usize, out: &mut [Ci8]| {
            let key = [simulation.seed, topic.with(index as u64), block];
            synthesize(isa, Noise { key, deviation: STREAM_DEVIATION }, &[], out);
        };
        match self {
            Self::Source(index) => noise(Topic::SourceNoise, index, out),
            Self::Storm => {
                for (index, period) in out.chunks_exact_mut(BURST_PERIOD).enumerate() {
                    let (burst, lull) = period.split_at_mut(BURST_PERIOD / 8);
                    noise(Topic::StormNoise, index, burst);
                    lull.fill(Ci8::default());
                }
            }
            Self::Tones => {
                let tones = simulation.tones(block);
                for (sample, out) in out.iter_mut().enumerate() {
                    let turns = |channel| (channel as f64 / CHANNELS as f64 - 0.5) * sample as f64;
                    *out = quantize(tones.iter().map(|tone| phasor(turns(tone.channel))).sum());
                }
            }
            Self::Pulse => {
                let pulse = simulation.pulses(block..block + 1, 1).next().expect("a pulse is passing");
                let band = simulation.band;
                for (index, out) in out.as_chunks_mut().0.iter_mut().enumerate() {
                    let time =
                        block as f64 * band.block_seconds() + (index * CHIRP_STEP) as f64 / band.sample_rate;
                    *out = chirps(band, pulse, time).map(quantize);
                }
            }
        }
    }
}

/// A pulse and its echoes, from `time` on. Each is a tone that falls through the band.
fn chirps(band: Band, pulse: Pulse, time: f64) -> [Complex64; CHIRP_STEP] {
    let (top, spread) = (band.channel_frequency(CHANNELS - 1), DISPERSION * pulse.measure);
    let turns = |age: f64| {
        2.0 * spread * ((1.0 / (top * top) + age / spread).sqrt() - 1.0 / top) - band.centre_frequency * age
    };
    let mut sum = [Complex64::ZERO; CHIRP_STEP];
    for echo in 0..=pulse.echoes {
        let age = time - pulse.time - f64::from(echo) * Pulse::ECHO_SECONDS;
        if (0.0..pulse.sweep_seconds(band)).contains(&age) {
            let mut step =
                phasor((turns(age + CHIRP_STEP as f64 / band.sample_rate) - turns(age)) / CHIRP_STEP as f64);
            let mut wave =
                [phasor(turns(age)) * if echo == 0 { 1.0 } else { Pulse::ECHO_POWER.sqrt() }; CHIRP_STEP];
            // Doubling what is known leaves no product waiting for the one before.
            for known in (0..CHIRP_STEP.ilog2()).map(|doublings| 1 << doublings) {
                let (early, late) = wave.split_at_mut(known);
                late.iter_mut().zip(early).for_each(|(late, early)| *late = *early * step);
                step *= step;
            }
            sum.iter_mut().zip(wave).for_each(|(sum, wave)| *sum += wave);
        }
    }
    sum
}

fn quantize(waves: Complex64) -> Ci8 {
    // Truncating a positive number is far quicker than `round`, where that has no instruction.
    let [re, im] = [waves.re, waves.im].map(|part| ((part * WAVE_AMPLITUDE + 128.5) as i32 - 128) as i8);
    Ci8 { re, im }
}
