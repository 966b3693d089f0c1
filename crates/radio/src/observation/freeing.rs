//! How much of an observation's output can be freed, so that the rest still makes products.
//!
//! These stay in the store:
//!
//! - all of `manifest`, `candidates` and `verdicts`;
//! - until the job ends, the visibilities, weights and beams from the first integration that is not wholly saved;
//! - two integrations more of `gains` and `gain_quality`, whose solutions are applied to the next;
//! - until the job ends, the dumped blocks that some input has yet to save, or that have no saved verdict to date them.
//!
//! The design is explained in `journal/decisions/freeing-and-stated-positions.md`.

use kahn_dsp::beamform::POWERS;
use num_complex::Complex32;

use super::Instrument;
use crate::elements::{Quality, Sample};
use crate::units::{SOLUTION_DELAY, STATION_ANTENNAS};

/// They are small, and the other sinks cannot be understood without all of them.
const KEPT_WHOLE: [&str; 3] = ["manifest", "candidates", "verdicts"];

impl Instrument {
    /// For each of these sinks, which have saved so many bytes, the offset from which its output must be kept.
    ///
    /// Those that count in time are all cut after so many `integrations`, or else before the first that any of them lacks.
    /// Solutions are kept from those on that are applied to it. The saved verdicts have `dumped` so many blocks, if that is
    /// known. Nothing more is needed of either once the night `has_ended`.
    pub fn needed_from(
        &self,
        saved: &[(&str, u64)],
        integrations: Option<u64>,
        dumped: Option<u64>,
        has_ended: bool,
    ) -> Vec<u64> {
        let whole =
            saved.iter().filter_map(|&(sink, bytes)| bytes.checked_div(self.integration_bytes(sink)?)).min();
        let integrations = integrations.or(whole.filter(|_| !has_ended));
        let is_dump = |sink: &str| sink.strip_prefix("dump_").is_some_and(|it| it.parse::<usize>().is_ok());
        let dumps = saved.iter().filter(|(sink, _)| is_dump(sink)).map(|&(_, bytes)| bytes);
        let dated = dumped.map(|blocks| blocks * self.band.block_bytes::<Sample>() as u64);
        let framed = dumps.chain(dated).min().filter(|_| !has_ended);
        let needed =
            |sink| framed.filter(|_| is_dump(sink)).unwrap_or_else(|| self.needed_after(sink, integrations));
        saved.iter().map(|&(sink, _)| needed(sink)).collect()
    }

    /// The offset from which products need a sink, once they have been made of so many integrations, or of all.
    fn needed_after(&self, sink: &str, integrations: Option<u64>) -> u64 {
        let earlier = if matches!(sink, "gains" | "gain_quality") { SOLUTION_DELAY } else { 0 };
        match integrations.zip(self.integration_bytes(sink)) {
            _ if KEPT_WHOLE.contains(&sink) => 0,
            Some((whole, bytes)) => bytes.saturating_mul(whole.saturating_sub(earlier)),
            None => u64::MAX,
        }
    }

    /// Whether UVH5 and filterbank files hold all that a sink does.
    pub fn is_in_products(&self, sink: &str) -> bool {
        let count = match sink.rsplit_once('_').map(|(stage, _)| stage) {
            Some("visibilities") => self.band.channels,
            Some("weights" | "summed") => {
                (self.layout.antennas() * self.band.polarisations).div_ceil(STATION_ANTENNAS)
            }
            Some("beam") => self.field.beams(),
            _ => 0,
        };
        sink.rsplit('_')
            .next()
            .and_then(|number| number.parse().ok())
            .is_some_and(|number: usize| number < count)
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
