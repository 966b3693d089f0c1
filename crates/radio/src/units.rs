//! The figures that are the same in every band.

pub use kahn_dsp::CHANNELS;
use kahn_dsp::SPECTRA;

/// The longest integration, in blocks.
pub const LONGEST_INTEGRATION: u64 = 4000;

/// The usual integration, in blocks of 256 channels.
pub const FULL_INTEGRATION: u64 = 96;

/// The solution of integration `n` is applied to integration `n + SOLUTION_DELAY`.
pub const SOLUTION_DELAY: u64 = 2;

/// Neighbouring antennas whose small tokens travel together.
pub const STATION_ANTENNAS: usize = 10;

/// Unless the antennas send channels, it holds both edges of the band, which no one gain can calibrate. It is in the beams, but never has weight.
pub const ALIASED_CHANNEL: usize = 0;

/// The standard deviation of each part of the raw noise of an antenna whose gain is 1.
pub const RAW_DEVIATION: f32 = 16.0;

/// The same noise after calibration and requantization. It is low because the correlator is fastest on
/// small values.
pub const CALIBRATED_DEVIATION: f32 = 9.0;

/// A calibrated channel with more than this times that noise's power saturates: 5% of its parts are clipped.
pub const MOST_POWER: f32 = 50.0;

/// The visibility that a source of flux 1 adds in one block.
pub const BLOCK_FLUX: f32 = 2.0 * CALIBRATED_DEVIATION * CALIBRATED_DEVIATION * SPECTRA as f32;

/// A pulse reaches frequency `f` (in hertz) this times its dispersion measure over `f^2` seconds late.
pub const DISPERSION: f64 = 4.148808e15;
