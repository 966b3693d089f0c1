//! How much of an observation's output can be freed, so that the rest still makes products.
//!
//! The design is explained in `journal/decisions/freeing-and-stated-positions.md`.

use kahn_dsp::beamform::POWERS;
use num_complex::Complex32;

use super::Instrument;
use crate::elements::Quality;
use crate::units::{SOLUTION_DELAY, STATION_ANTENNAS};

/// They are small, and the other sinks cannot be understood without all of them.
const KEPT_WHOLE: [&str; 3] = ["manifest", "candidates", "verdicts"];

impl Instrument {
    /// For each of these sinks, which have saved so many bytes, the offset from which its output must be kept.
    ///
    /// Those that count in time are all cut before the first integration that any of them lacks. Solutions are kept
    /// from those on that are applied to it. Nothing more is needed of them once the night `has_ended`.
    pub fn needed_from(&self, saved: &[(&str, u64)], has_ended: bool) -> Vec<u64> {
        let whole =
            saved.iter().filter_map(|&(sink, bytes)| bytes.checked_div(self.integration_bytes(sink)?)).min();
        let needed = |&(sink, _): &(&str, u64)| match whole.zip(self.integration_bytes(sink)) {
            _ if KEPT_WHOLE.contains(&sink) => 0,
            Some((whole, bytes)) if !has_ended => {
                bytes
                    * whole.saturating_sub(if matches!(sink, "gains" | "gain_quality") {
                        SOLUTION_DELAY
                    } else {
                        0
                    })
            }
            _ => u64::MAX,
        };
        saved.iter().map(needed).collect()
    }

    /// What a sink that counts in time saves for each integration.
    pub(crate) fn integration_bytes(&self, sink: &str) -> Option<u64> {
        let (inputs, channels) = (self.layout.antennas() * self.band.polarisations, self.band.channels);
        let numbered = sink.rsplit_once('_').and_then(|(stage, number)| Some((stage, number.parse().ok()?)));
        let ((stage, number), blocks) = (numbered.unwrap_or((sink, 0_usize)), self.integration as usize);
        let bytes = match (stage, numbered.is_some()) {
            ("visibilities", true) => inputs * (inputs + 1) / 2 * size_of::<Complex32>(),
            ("weights" | "summed", true) => {
                blocks
                    * channels
                    * inputs.saturating_sub(number.saturating_mul(STATION_ANTENNAS)).min(STATION_ANTENNAS)
            }
            ("beam" | "stokes_q" | "stokes_u" | "stokes_v", true) => {
                blocks * channels * POWERS * size_of::<f32>()
            }
            ("gains", false) => inputs * channels * size_of::<Complex32>(),
            ("gain_quality", false) => inputs * channels * size_of::<Quality>(),
            ("gain_bounds", false) => inputs * channels * size_of::<f32>(),
            _ => return None,
        };
        Some(bytes as u64)
    }
}
