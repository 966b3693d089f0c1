//! Signal-processing kernels. Each has an AVX-512, an AVX2 and a portable path, which give the same bits.

pub mod beamform;
pub mod correlate;
mod isa;

pub use isa::Isa;

/// A complex sample of 8 + 8 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Ci8 {
    /// The real part.
    pub re: i8,
    /// The imaginary part.
    pub im: i8,
}

/// Frequency channels.
pub const CHANNELS: usize = 256;

/// Spectra in a block.
pub const SPECTRA: usize = 1024;
