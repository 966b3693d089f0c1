//! What the observation's tokens are arrays of. The records among them are also what its sinks save.

use bytemuck::{Pod, Zeroable};
use kahn_dsp::{BLOCK_SAMPLES, Ci16};
use kahn_process::prelude::*;
pub use kahn_recordings::Sample;
use num_complex::Complex32;

pub use crate::channel::band_check::Check;
pub use crate::channel::solution::Solution;
pub use crate::search::Boxcar;

/// The size of a source's block.
pub const BLOCK_BYTES: usize = BLOCK_SAMPLES * size_of::<Sample>();

/// A filter bank's output, of 16 + 16 bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Voltage(pub Ci16);

/// A visibility or a gain.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(transparent)]
pub struct Cf32(pub Complex32);

/// What the calibrator does to one channel of a block.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Factor {
    /// What it multiplies the voltages by.
    pub factor: Cf32,
    /// 1 if the channel is saturated, and otherwise 0.
    pub saturated: u32,
}

/// One entry of the RFI log. Its first eight bytes, as a number, order the log.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct RfiEvent {
    /// The channel of a [`RfiEvent::NARROWBAND`] event, or else [`RfiEvent::WHOLE_BAND`].
    pub channel: u16,
    /// The antenna.
    pub antenna: u16,
    /// The block after its last.
    pub end_block: u32,
    /// How many blocks it covers.
    pub blocks: u16,
    /// [`RfiEvent::QUIET`], [`RfiEvent::STORM`], [`RfiEvent::GAP`] or [`RfiEvent::NARROWBAND`].
    pub class: u16,
    /// The channels that were flagged, summed over its blocks.
    pub flagged: u32,
}

impl RfiEvent {
    /// The `channel` of a spell.
    pub const WHOLE_BAND: u16 = u16::MAX;
    /// A spell in which under a quarter of the channels were flagged.
    pub const QUIET: u16 = 0;
    /// A spell in which a quarter or more were.
    pub const STORM: u16 = 1;
    /// A spell with samples missing or saturated.
    pub const GAP: u16 = 2;
    /// A run of flags in one channel, during a quiet spell.
    pub const NARROWBAND: u16 = 3;
}

/// How far an antenna's gain in one channel can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Quality {
    /// The gain's standard error, as a fraction of it. Infinite if it is not solved.
    pub error: f32,
    /// 1, or 0 if the visibilities that it is applied to have no weight.
    pub weight: u16,
    /// The antenna's weight in the beams, up to [`Quality::FULL_BEAM_WEIGHT`].
    pub beam_weight: u16,
}

impl Quality {
    /// The `beam_weight` of an antenna with ordinary noise.
    pub const FULL_BEAM_WEIGHT: u16 = 256;

    /// The most `error` of a gain that calibrates.
    pub const GOOD_ERROR: f32 = 0.1;

    /// Whether the gain is known, and well enough to be trusted.
    pub fn is_solved(self) -> bool {
        self.error <= Self::GOOD_ERROR && self.weight == 1
    }
}

/// One entry of the log of pulse candidates.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Candidate {
    /// The middle of its strongest boxcar, in seconds, at the top channel.
    pub time: f64,
    /// That boxcar's dispersion measure, or 0 for interference.
    pub measure: f32,
    /// Its signal-to-noise ratio.
    pub snr: f32,
    /// The block in which it starts.
    pub peak_block: u32,
    /// The block that opened the candidate.
    pub first_block: u32,
    /// How many blocks of sky the verdict on `first_block` took, the sweep included.
    pub verdict_blocks: u16,
    /// The strongest boxcar's beam.
    pub beam: u16,
    /// Its length, in beam values.
    pub width: u16,
    /// [`Candidate::INTERFERENCE`], [`Candidate::PULSE`] or [`Candidate::DOUBTFUL`].
    pub confirmed: u16,
}

impl Candidate {
    /// It is not dumped.
    pub const INTERFERENCE: u16 = 0;
    /// A dispersed pulse.
    pub const PULSE: u16 = 1;
    /// A pulse that steps of the beam's level between blocks may have made. It is dumped all the same.
    pub const DOUBTFUL: u16 = 2;
}

macro_rules! elements {
    ($($element:ty = $name:literal),*) => { $(impl Element for $element { const TYPE: &'static str = $name; })* };
}
elements!(Voltage = "ci16", Cf32 = "cf32", Factor = "factor", Quality = "quality");
elements!(RfiEvent = "rfi_event", Candidate = "candidate");

/// A token of one element.
pub(crate) fn single<T: Element>(element: T) -> Token<T> {
    Token::from_slice(&[element])
}

/// Row `row` of each of `tables`, back to back, where a row has `width` elements.
pub(crate) fn gathered<T: Element>(tables: &[Token<T>], row: usize, width: usize) -> Token<T> {
    Token::from_pieces(tables.iter().map(|table| &table[row * width..][..width]))
}
