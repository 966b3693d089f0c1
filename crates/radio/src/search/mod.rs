//! From the channels' beams to a verdict on every block.
//!
//! Each beam's powers become deviations from a [`baseline`]. The [`dedisperser`] sums them along every trial sweep,
//! and boxcar [`filter`]s note where those sums are high. The [`verifier`] goes back to the deviations to tell pulses
//! from interference and from each other's side lobes. One [`sifter`] joins the beams and decides what to dump.
//!
//! The design is explained in `journal/decisions/pulse-search.md`.

pub mod baseline;
pub mod beam;
mod boxcar;
pub mod dedisperser;
pub mod filter;
mod settings;
pub mod sifter;
pub mod subband;
mod unrest;
pub mod verifier;
mod waterfall;

pub use boxcar::Boxcar;
use kahn_dsp::beamform::POWERS;
pub use settings::{Grid, Search, SearchRequest};

use crate::band::Band;

/// The values in one block of a beam.
fn block_values(band: Band) -> usize {
    band.channels * POWERS
}

/// Deviations are whole numbers, so that every sum of them is exact. This many make one standard deviation.
const DEVIATION_STEPS: f64 = 8.0;
