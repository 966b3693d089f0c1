//! What the observation's tokens are arrays of. The records among them are also what its sinks save.

use bytemuck::{Pod, Zeroable};
use kahn_dsp::{BLOCK_SAMPLES, Ci16};
use kahn_process::prelude::*;
pub use kahn_recordings::Sample;
use num_complex::Complex32;

/// The size of one antenna's block, raw or requantized.
pub const BLOCK_BYTES: usize = BLOCK_SAMPLES * size_of::<Sample>();

/// A filter bank's output, of 16 + 16 bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Voltage(pub Ci16);

/// A visibility or a gain.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(transparent)]
pub struct Cf32(pub Complex32);

/// The blocks of an integration in which an antenna had weight: bit `b % 64` of word `b / 64`.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Presence(pub [u64; 2]);

impl Presence {
    /// Marks a block.
    pub fn insert(&mut self, block: u64) {
        self.0[block as usize / 64] |= 1 << (block % 64);
    }

    /// How many blocks both antennas had.
    pub fn shared_with(self, other: Self) -> u32 {
        (self.0[0] & other.0[0]).count_ones() + (self.0[1] & other.0[1]).count_ones()
    }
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
    /// The channels that had no weight, summed over its blocks.
    pub flagged: u32,
}

impl RfiEvent {
    /// The `channel` of a spell.
    pub const WHOLE_BAND: u16 = u16::MAX;
    /// A spell in which under a quarter of the channels were flagged.
    pub const QUIET: u16 = 0;
    /// A spell in which a quarter or more were.
    pub const STORM: u16 = 1;
    /// A spell with samples missing.
    pub const GAP: u16 = 2;
    /// A run of flags in one channel, during a quiet spell.
    pub const NARROWBAND: u16 = 3;
}

/// The strongest boxcar among those that start in one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct Peak {
    /// Where it starts, in beam values since the observation began, at the top channel.
    pub start: u64,
    /// Its signal-to-noise ratio.
    pub snr: f32,
    /// The beam.
    pub beam: u16,
    /// The number of the trial dispersion measure.
    pub trial: u8,
    /// Its length, in beam values.
    pub width: u8,
}

impl Peak {
    /// The stronger of the two, or `self` on a tie.
    pub fn or_stronger(self, other: Self) -> Self {
        if other.snr > self.snr { other } else { self }
    }
}

/// One entry of the log of pulse candidates.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Candidate {
    /// The middle of its strongest boxcar, in seconds, at the top channel.
    pub time: f64,
    /// That boxcar's dispersion measure.
    pub measure: f32,
    /// Its signal-to-noise ratio.
    pub snr: f32,
    /// The block in which it starts. If the candidate is confirmed, this block and the next are dumped.
    pub peak_block: u32,
    /// The block that opened the candidate.
    pub first_block: u32,
    /// How many blocks of sky the verdict on `first_block` took, the sweep included.
    pub verdict_blocks: u16,
    /// The strongest boxcar's beam.
    pub beam: u16,
    /// Its length, in beam values.
    pub width: u16,
    /// 1 for a pulse, and 0 for interference.
    pub confirmed: u16,
}

macro_rules! elements {
    ($($element:ty = $name:literal),*) => { $(impl Element for $element { const TYPE: &'static str = $name; })* };
}
elements!(Voltage = "ci16", Cf32 = "cf32", Presence = "presence");
elements!(RfiEvent = "rfi_event", Peak = "peak", Candidate = "candidate");

/// A token of one element.
pub(crate) fn single<T: Element>(element: T) -> Token<T> {
    Token::from_slice(&[element])
}

/// Row `row` of each of `tables`, back to back, where a row has `width` elements.
pub(crate) fn gathered<T: Element>(tables: &[Token<T>], row: usize, width: usize) -> Token<T> {
    Token::from_pieces(tables.iter().map(|table| &table[row * width..][..width]))
}
