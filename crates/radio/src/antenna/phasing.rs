//! The phases that are taken out of an input before it is calibrated: its cable's, and the phase centre's.

use kahn_process::prelude::*;
use num_complex::Complex32;

use crate::band::Band;
use crate::sky::{Catalogue, Position, lead_seconds, phasor};

/// What an input's phases depend on.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Phasing {
    /// Metres east, north and up from the middle of the array.
    pub position: Position,
    /// Its cable's delay, in seconds.
    pub delay: f64,
    /// By how many seconds it is still late, once it has been shifted by whole samples.
    pub lateness: f64,
    /// The phase centre, and how the sky turns.
    pub sky: Catalogue,
}

impl Phasing {
    /// What to multiply each channel of a block by.
    pub fn factors(&self, band: Band, block: u64) -> impl Iterator<Item = Complex32> {
        let lead =
            lead_seconds(self.position, self.sky.centre_at((block as f64 + 0.5) * band.block_seconds()));
        let turns = |channel| {
            let offset = self.sky.phase_frequency(band, channel) - band.centre_frequency;
            band.centre_frequency * (self.delay - lead) + offset * (self.lateness - lead)
        };
        // The phase is linear in frequency, and a product costs far less than a sine.
        let step = phasor(turns(1) - turns(0));
        let phases = std::iter::successors(Some(phasor(turns(0))), move |phase| Some(phase * step));
        phases.take(band.channels).map(|phase| Complex32::new(phase.re as f32, phase.im as f32))
    }
}
