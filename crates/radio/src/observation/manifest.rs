//! What a reader of the saved bytes needs to know.

use kahn_dsp::beamform::SPECTRA_PER_POWER;
use kahn_dsp::{CHANNELS, SPECTRA};
use kahn_process::prelude::*;

use super::Site;
use crate::band::{Band, Sideband};
use crate::search::dedisperser::{TRIALS, trial_measure};
use crate::sky::{Catalogue, Field, Layout, Position};
use crate::units::{BLOCK_FLUX, STATION_ANTENNAS};

/// The contents of the `manifest` sink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of this and of every other sink's format.
    pub version: u32,
    /// Samples a second.
    pub sample_rate: f64,
    /// The frequency of channel 128, in hertz.
    pub centre_frequency: f64,
    /// Which way the spectrum of the raw samples in the dumps runs. Channels always ascend in frequency.
    #[serde(default)]
    pub sideband: Sideband,
    /// Frequency channels.
    pub channels: usize,
    /// Spectra in a block.
    pub block_spectra: usize,
    /// Spectra in one value of a beam.
    pub beam_spectra: usize,
    /// Blocks in an integration.
    pub integration_blocks: u64,
    /// Antennas in each `weights` sink but the last.
    pub station_antennas: usize,
    /// The visibility that a source of flux 1 adds in one block.
    pub block_flux: f32,
    /// The dispersion measures that each beam is searched at.
    pub trial_measures: Vec<f64>,
    /// Where and when, unless the array is seeded.
    pub site: Option<Site>,
    /// The sky model and the beams.
    #[serde(flatten)]
    pub catalogue: Catalogue,
    /// Each antenna's position.
    pub positions: Vec<Position>,
}

/// Writes the manifest of an observation, as one line of JSON.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Instrument {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The antennas.
    pub layout: Layout,
    /// The sky model and the beams.
    pub field: Field,
    /// Blocks in an integration.
    pub integration: u64,
    /// Where and when.
    pub site: Option<Site>,
}

pub const TEXT: Out = Out::new(0, "manifest");

impl Instrument {
    /// What it writes.
    pub fn manifest(&self) -> Manifest {
        Manifest {
            version: 1,
            sample_rate: self.band.sample_rate,
            centre_frequency: self.band.centre_frequency,
            sideband: self.band.sideband,
            channels: CHANNELS,
            block_spectra: SPECTRA,
            beam_spectra: SPECTRA_PER_POWER,
            integration_blocks: self.integration,
            station_antennas: STATION_ANTENNAS,
            block_flux: BLOCK_FLUX,
            trial_measures: (0..TRIALS).map(trial_measure).collect(),
            site: self.site,
            catalogue: self.field.catalogue(),
            positions: self.layout.positions(),
        }
    }

    fn line(&self) -> Result<String> {
        Ok(serde_json::to_string(&self.manifest())? + "\n")
    }
}

impl Kind for Instrument {
    const NAME: &str = "instrument";
    /// Whether it has been written.
    type State = bool;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(TEXT, Size::Exactly(self.line()?.len())).traffic(1.0);
        declare.cost = Some(1e-6);
        Ok(())
    }

    fn read(&self, &is_written: &bool, reads: &mut Reads) -> Read<()> {
        if is_written { reads.end() } else { Ok(()) }
    }

    fn fire(&mut self, is_written: &mut bool, (): (), writes: &mut Writes) -> Result<()> {
        writes.write(TEXT, Token::from_slice(self.line()?.as_bytes()));
        *is_written = true;
        Ok(())
    }
}
