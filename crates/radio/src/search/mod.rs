//! From the channels' beams to a verdict on every block.

pub mod beam;
pub mod dedisperser;
pub mod sifter;
pub mod strongest;
pub mod subband;
