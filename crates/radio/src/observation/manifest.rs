//! What a reader of the saved bytes needs to know.

use kahn_dsp::SPECTRA;
use kahn_dsp::beamform::SPECTRA_PER_POWER;
use kahn_process::prelude::*;
use kahn_spectra::Spectra;

use super::Site;
use crate::antenna::phasing::Phasing;
use crate::antenna::unpacker::stream_bytes;
use crate::band::{Band, Sideband, is};
use crate::elements::{BLOCK_BYTES, Quality};
use crate::given::GivenGains;
use crate::search::sifter::Sifter;
use crate::sky::{Catalogue, Field, Layout, Position};
use crate::units::{ALIASED_CHANNEL, BLOCK_FLUX, STATION_ANTENNAS};
use crate::{Flagging, Search};

/// The contents of the `manifest` sink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of this and of every other sink's format.
    pub version: u32,
    /// Samples a second.
    pub sample_rate: f64,
    /// The frequency of the middle channel, in hertz.
    pub centre_frequency: f64,
    /// Which way the spectrum of the raw samples in the dumps runs. Channels always ascend in frequency.
    #[serde(default)]
    pub sideband: Sideband,
    /// Frequency channels.
    pub channels: usize,
    /// Inputs for each antenna. With two, `2 a` is antenna `a`'s X and `2 a + 1` its Y.
    #[serde(default = "one", skip_serializing_if = "is::<1>")]
    pub polarisations: usize,
    /// Spectra in a block.
    pub block_spectra: usize,
    /// Spectra in one value of a beam.
    pub beam_spectra: usize,
    /// Blocks in an integration.
    pub integration_blocks: u64,
    /// Inputs in each `weights` sink but the last.
    pub station_antennas: usize,
    /// The visibility that a source of flux 1 adds in one block.
    pub block_flux: f32,
    /// The dispersion measures that each beam is searched at.
    pub trial_measures: Vec<f64>,
    /// What is searched for. Observations without a `gain_quality` sink have none.
    #[serde(default)]
    pub search: Option<Search>,
    /// The mask, and the limit on power.
    #[serde(default)]
    pub flagging: Flagging,
    /// Where and when, unless the array is seeded.
    pub site: Option<Site>,
    /// The sky model and the beams.
    #[serde(flatten)]
    pub catalogue: Catalogue,
    /// Each antenna's position.
    pub positions: Vec<Position>,
    /// What the array file says of them besides.
    #[serde(flatten)]
    pub labels: Labels,
    /// The gains that the inputs were divided by first. The sink `gains` has what was left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<GivenGains>,
    /// What the antennas sent, unless that was samples. Dumps then have their values as `[block][channel][spectrum]`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spectra: Option<Spectra>,
}

fn one() -> usize {
    1
}

/// What an array file says of its antennas besides their positions. A list that it says nothing of is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Labels {
    /// Each antenna's name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// Each antenna's number in the products.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub numbers: Vec<u32>,
    /// Each input's cable delay, in seconds.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub delays: Vec<f64>,
    /// The inputs that are flagged from the start.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub flagged: Vec<usize>,
}

impl Labels {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn longest_delay(&self) -> f64 {
        self.delays.iter().copied().reduce(f64::max).unwrap_or(0.0)
    }
}

/// By how many whole samples an input is delayed, and by how many seconds it is then late.
pub(super) fn shift_of(labels: &Labels, input: usize, sample_rate: f64, is_wideband: bool) -> (usize, f64) {
    let delay = labels.delays.get(input).copied().unwrap_or(0.0);
    let early = if is_wideband { labels.longest_delay() - delay } else { 0.0 };
    let shift = (early * sample_rate).round();
    (shift as usize, shift / sample_rate - early)
}

impl Manifest {
    /// Antennas times polarisations.
    pub fn inputs(&self) -> usize {
        self.positions.len() * self.polarisations
    }

    /// An input's antenna, by name if it has one, and its polarisation if there are two.
    pub fn input_name(&self, input: usize) -> String {
        let antenna = input / self.polarisations;
        let name = self.labels.names.get(antenna).cloned().unwrap_or_else(|| antenna.to_string());
        name + if self.polarisations == 1 { "" } else { [" X", " Y"][input % 2] }
    }

    /// The channels that can have weight.
    pub(crate) fn wanted_channels(&self) -> Vec<usize> {
        let is_aliased = |c: usize| c == ALIASED_CHANNEL && self.spectra.is_none();
        (0..self.channels)
            .filter(|&c| !is_aliased(c) && !self.flagging.masked.contains(&(c as u16)))
            .collect()
    }

    /// Says for people how much of the last integration's `gain_quality` is unsolved, and how much `had_weight` in any of
    /// its blocks. That is empty if no gain was applied yet.
    pub fn describe_gains(&self, table: &[Quality], had_weight: &[bool]) -> String {
        const MOST_NAMED: usize = 10;
        if self.given.as_ref().is_some_and(|given| given.hold) {
            return "gains: given ones were held".into();
        } else if self.catalogue.sources.is_empty() {
            return "gains: none are solved, as the sky model has no source".into();
        }
        let wanted = self.wanted_channels();
        let unsolved = |row: &[Quality]| wanted.iter().filter(|&&c| !row[c].is_solved()).count();
        let counts: Vec<_> = table.chunks(self.channels).map(unsolved).collect();
        let (total, all) = (counts.iter().sum::<usize>(), counts.len() * wanted.len());
        let worst = (0..counts.len()).filter(|&antenna| 2 * counts[antenna] > wanted.len());
        let worst: Vec<_> = worst.map(|input| self.input_name(input)).collect();
        let detail = match worst.len() {
            0 => String::new(),
            count if count == counts.len() => {
                "; solving takes three antennas, and a source of the sky model that is up and bright enough"
                    .into()
            }
            1..=MOST_NAMED => format!(", with most of those of antenna {}", worst.join(", ")),
            count => format!(", with most of those of {count} antennas"),
        };
        let gains = match total {
            0 => format!("all {all} are solved at the end"),
            _ => format!("{total} of {all} are unsolved at the end{detail}"),
        };
        let kept = had_weight.chunks(self.channels).map(|row| wanted.iter().filter(|&&c| row[c]).count());
        let weights = match kept.sum::<usize>() {
            _ if had_weight.is_empty() && self.given.is_some() => return format!("gains: {gains}"),
            _ if had_weight.is_empty() => {
                "no visibility has any, since gains are applied only from the third integration on".into()
            }
            kept if kept == all => "every antenna and channel has weight in the last integration".into(),
            kept => format!(
                "{:.1}% of the antennas' channels have weight in the last integration; in the other {}, the data was \
                 flagged or missing, or the gain was unsolved or did not hold",
                (1000 * kept / all) as f64 / 10.0,
                all - kept
            ),
        };
        format!("gains: {gains}\nweights: {weights}")
    }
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
    /// What is searched for.
    pub search: Search,
    /// The mask, and the limit on power.
    pub flagging: Flagging,
    /// Where and when.
    pub site: Option<Site>,
    /// The antennas' names, numbers and cables.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
    /// The gains that are known beforehand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<GivenGains>,
    /// What the antennas send, unless that is samples.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spectra: Option<Spectra>,
}

pub const TEXT: Out = Out::new(0, "manifest");

impl Instrument {
    /// What it writes.
    pub fn manifest(&self) -> Result<Manifest> {
        let grid = self.search.grid(self.band)?;
        Ok(Manifest {
            version: 2,
            sample_rate: self.band.sample_rate,
            centre_frequency: self.band.centre_frequency,
            sideband: self.band.sideband,
            channels: self.band.channels,
            polarisations: self.band.polarisations,
            block_spectra: SPECTRA,
            beam_spectra: SPECTRA_PER_POWER,
            integration_blocks: self.integration,
            station_antennas: STATION_ANTENNAS,
            block_flux: BLOCK_FLUX,
            trial_measures: grid.sweeps.iter().map(|&sweep| grid.measure(sweep)).collect(),
            search: Some(self.search),
            flagging: self.flagging.clone(),
            site: self.site,
            catalogue: self.field.catalogue(),
            positions: self.layout.positions(),
            labels: self.labels.clone(),
            given: self.given.clone(),
            spectra: self.spectra.clone(),
        })
    }

    /// The pairs of bytes in a second of an input's stream.
    pub fn stream_rate(&self) -> u32 {
        self.spectra.as_ref().map_or(self.band.sample_rate as u32, |spectra| spectra.rate)
    }

    /// The size of a source's block.
    pub(super) fn source_bytes(&self) -> usize {
        self.spectra.as_ref().map_or(BLOCK_BYTES, stream_bytes)
    }

    /// The most blocks for which raw samples wait for their verdict, and about the most that one pulse dumps.
    pub fn verdict_blocks(&self) -> Result<(u64, u64)> {
        let grid = self.search.grid(self.band)?;
        let sifter = Sifter { band: self.band, search: self.search, grid: Default::default() };
        Ok((
            sifter.longest_verdict(&grid),
            self.search.dump_blocks.map_or(grid.sweep_blocks() as u64 + 1, Into::into),
        ))
    }

    /// The cable delay, in seconds, that every input is brought to.
    pub(super) fn longest_delay(&self) -> f64 {
        self.labels.longest_delay()
    }

    /// By how many whole samples an input is delayed, and what its phases then are, if it needs any.
    pub(super) fn phasing(&self, input: usize, position: Position) -> (usize, Option<Phasing>) {
        let sky = Catalogue { sources: Vec::new(), beams: Vec::new(), ..self.field.catalogue() };
        let delay = self.labels.delays.get(input).copied();
        if delay.is_none() && sky.phase_centre.is_none() {
            return (0, None);
        }
        let (shift, lateness) = shift_of(&self.labels, input, self.band.sample_rate, sky.wideband);
        // Channels cannot be shifted, so their phases take all of the delay.
        let (shift, lateness) = match self.band.channelized {
            true => (0, lateness - shift as f64 / self.band.sample_rate),
            false => (shift, lateness),
        };
        (shift, Some(Phasing { position, delay: delay.unwrap_or(0.0), lateness, sky }))
    }

    fn line(&self) -> Result<String> {
        Ok(serde_json::to_string(&self.manifest()?)? + "\n")
    }
}

impl Kind for Instrument {
    const NAME: &str = "instrument";
    const VERSION: u32 = 2;
    /// Whether it has been written.
    type State = bool;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        crate::check_size(self.layout.antennas(), self.field.beams())?;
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
