//! The instrument's fixed figures.

use kahn_dsp::beamform::POWERS;
use kahn_dsp::{BLOCK_SAMPLES, CHANNELS, SPECTRA};

/// Complex samples a second, for each antenna.
pub const SAMPLE_RATE: f64 = kahn_recordings::SAMPLE_RATE as f64;

/// The frequency of channel 128, in hertz.
pub const CENTRE_FREQUENCY: f64 = 150e6;

/// The length of a block.
pub const BLOCK_SECONDS: f64 = BLOCK_SAMPLES as f64 / SAMPLE_RATE;

/// The time that one value of a beam covers.
pub const POWER_SECONDS: f64 = BLOCK_SECONDS / POWERS as f64;

/// The longest integration, in blocks, and the one used at full size.
pub const FULL_INTEGRATION: u64 = 96;

/// The solution of integration `n` is applied to integration `n + SOLUTION_DELAY`.
pub const SOLUTION_DELAY: u64 = 2;

/// Neighbouring antennas whose small tokens travel together.
pub const STATION_ANTENNAS: usize = 10;

/// The standard deviation of each part of the raw noise of an antenna whose gain is 1.
pub const RAW_DEVIATION: f32 = 16.0;

/// The same noise after calibration and requantization. It is low because the correlator is fastest on
/// small values.
pub const CALIBRATED_DEVIATION: f32 = 9.0;

/// The visibility that a source of flux 1 adds in one block.
pub const BLOCK_FLUX: f32 = 2.0 * CALIBRATED_DEVIATION * CALIBRATED_DEVIATION * SPECTRA as f32;

/// A pulse reaches frequency `f` (in hertz) this times its dispersion measure over `f^2` seconds late.
pub const DISPERSION: f64 = 4.148808e15;

/// The centre of a channel, in hertz.
pub fn channel_frequency(channel: usize) -> f64 {
    CENTRE_FREQUENCY + (channel as f64 - (CHANNELS / 2) as f64) * SAMPLE_RATE / CHANNELS as f64
}

/// How many seconds after the top channel a pulse reaches `channel`.
pub fn dispersion_delay(measure: f64, channel: usize) -> f64 {
    let [frequency, top] = [channel, CHANNELS - 1].map(channel_frequency);
    DISPERSION * measure * (1.0 / (frequency * frequency) - 1.0 / (top * top))
}

/// Turns an amount for each block into one for each second of sky.
pub(crate) fn per_second(per_block: usize) -> f64 {
    per_block as f64 / BLOCK_SECONDS
}

/// A process's cost, from the time that it takes over each block.
pub(crate) fn cost(microseconds_per_block: f64) -> Option<f64> {
    Some(microseconds_per_block * 1e-6 / BLOCK_SECONDS)
}
