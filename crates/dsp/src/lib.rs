//! Signal-processing kernels. Each has an AVX-512, an AVX2 and a portable path, which give the same bits.

pub mod beamform;
mod calibrate;
mod channelize;
pub mod correlate;
mod fourier;
mod gather;
mod isa;
mod kurtosis;
mod lanes;
mod pack;
#[cfg(target_arch = "x86_64")]
mod product;
mod sum_rows;
mod synthesize;
mod tile;

pub use calibrate::calibrate;
pub use channelize::{CHANNEL_COUNTS, NOISE_GAIN, TAPS, channelize, history_samples, window};
pub use gather::gather_channel;
pub use isa::Isa;
pub use kurtosis::{PowerSums, power_sums};
pub use pack::{pack_samples, unpack_samples};
pub use sum_rows::sum_rows;
pub use synthesize::{MAX_WEIGHT, Noise, STREAM_DEVIATION, Source, synthesize};

/// A complex sample of 8 + 8 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Ci8 {
    /// The real part.
    pub re: i8,
    /// The imaginary part.
    pub im: i8,
}

/// The usual number of frequency channels.
pub const CHANNELS: usize = 256;

/// Spectra in a block.
pub const SPECTRA: usize = 1024;

/// Samples in one antenna's block of that many channels.
pub const BLOCK_SAMPLES: usize = CHANNELS * SPECTRA;

/// A complex sample of 16 + 16 bits, as the filter bank gives it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Ci16 {
    /// The real part.
    pub re: i16,
    /// The imaginary part.
    pub im: i16,
}
