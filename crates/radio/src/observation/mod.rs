//! An observation as the command line asks for it.

mod angle;
mod antenna_table;
mod antennas;
mod array_file;
mod changes;
mod dated;
mod earlier;
mod fits;
mod freeing;
mod gain_file;
mod geodesy;
mod inputs;
mod live;
mod manifest;
mod recordings;
mod replay;
mod rulings;
mod site;
mod steering;
mod truth;
mod tuning;
mod wiring;

use std::path::{Path, PathBuf};

use jiff::Timestamp;
use kahn_network::{Network, limits};
use kahn_process::prelude::*;
use kahn_recordings::{Faults, Maker, StatedBand, Writer};

use self::array_file::ArrayFile;
pub use self::changes::Changes;
pub use self::earlier::as_begun;
use self::inputs::Input;
pub use self::live::{HeardAntenna, Sending};
pub use self::manifest::{Instrument, Labels, Manifest};
use self::recordings::Recordings;
pub use self::rulings::Rulings;
pub use self::site::Site;
pub use self::truth::{StormTruth, Truth};
pub use self::tuning::Tuning;
use crate::antenna::aligner::LONGEST_SHIFT;
use crate::band::Band;
use crate::search::SearchRequest;
use crate::sky::{Field, Layout, SimulatedAntenna, Simulation, array_radius, fringe_rate};
use crate::units::{CHANNELS, FULL_INTEGRATION, LONGEST_INTEGRATION};
use crate::{Flagging, PacketInputs, check_integration, check_size, count_inputs, selected_isa};

/// A phase error of this much is that of a gain that only just counts as solved.
const NOTICEABLE_DEGREES: f64 = 6.0;

const DEFAULT_NAME: &str = "observation";
const DEFAULT_SEED: u64 = 1;
const DEFAULT_ANTENNAS: usize = 48;
/// Six full integrations.
const DEFAULT_BLOCKS: u64 = 6 * FULL_INTEGRATION;
const FULL_BEAMS: usize = 32;

/// A year. Records count blocks in 32 bits.
const MOST_SECONDS: f64 = 365.0 * 86_400.0;

/// What to observe, and for how long.
#[derive(Clone, Debug, clap::Args)]
pub struct Observation {
    /// How many antennas to simulate; the full array has 1200 [default: 48]
    #[arg(long, value_name = "N")]
    pub antennas: Option<usize>,
    /// Seconds of sky, rounded to blocks of 1,024 spectra [default: 60.4 s at 2.5 MS/s; or all of the recordings or feeds]
    #[arg(long, value_name = "S")]
    pub seconds: Option<f64>,
    /// Chooses the simulated array and sky
    #[arg(long, value_name = "K", default_value_t = DEFAULT_SEED)]
    pub seed: u64,
    /// Release samples by the clock, at this many times real time [default: as fast as they are taken]
    #[arg(long, value_name = "X")]
    pub pace: Option<f64>,
    /// Play the simulated sky over UDP in real time, to workers that listen and journal as on a real night
    #[arg(long, conflicts_with_all = ["pace", "input"])]
    pub live: bool,
    /// The job's name
    #[arg(long, default_value = DEFAULT_NAME)]
    pub name: String,
    /// Blocks in an integration, up to 4000 [default: 96 of 256 channels, which is 10.07 s at 2.5 MS/s, or fewer if fringes turn on long baselines]
    #[arg(long, value_name = "BLOCKS")]
    pub integration: Option<u64>,
    /// The same in seconds, rounded to whole blocks
    #[arg(long, value_name = "S", conflicts_with = "integration")]
    pub integration_seconds: Option<f64>,
    /// Frequency channels: a power of two from 64 to 4096 [default: the array file's, or 256]
    #[arg(long, value_name = "N")]
    pub channels: Option<usize>,
    /// 1 or 2 [default: the array file's, or 1]
    #[arg(long, value_name = "N", alias = "polarizations")]
    pub polarisations: Option<usize>,
    // On 400 machines, nine took 369 cores where three took 415. Nine is not the default since the slowest owner then
    // set the pace. Use larger packets on like machines with spares. See journal/decisions/packet-size.md.
    /// Inputs in each packet of the corner turn, which one thread prepares [default: the array file's, or 3]
    #[arg(long, value_name = "N")]
    pub packet_inputs: Option<PacketInputs>,
    /// Stages to replace and streams to tap: an array file's `replace` and `taps`, as one JSON object, or @FILE
    #[arg(long, value_name = "JSON")]
    pub own_stages: Option<Changes>,
    /// How many beams to form [default: one for every 8 antennas, up to 32]
    #[arg(long, value_name = "N")]
    pub beams: Option<usize>,
    /// Play the recordings antenna_0, antenna_1, ... (.vdif or .dada) in this directory instead of generating
    #[arg(long, value_name = "DIR")]
    pub input: Option<PathBuf>,
    /// A TOML file with the site, start time, antennas, sky model and beams of an array of your own
    #[arg(long, value_name = "FILE", conflicts_with_all = ["antennas", "beams"])]
    pub array: Option<PathBuf>,
    /// The time of the first sample, such as 2027-01-05T14:00:00Z, in place of the array file's or the recordings'
    #[arg(long, value_name = "TIME", requires = "array")]
    pub start: Option<Timestamp>,
    /// The start of the live night that is being mended, which holds unless another is stated.
    #[arg(skip)]
    pub begun: Option<Timestamp>,
    /// What the antennas sample.
    #[command(flatten)]
    pub tuning: Tuning,
    /// What to make of recordings whose timestamps contradict each other.
    #[command(flatten)]
    pub rulings: Rulings,
}

impl Default for Observation {
    fn default() -> Self {
        Self {
            antennas: None,
            seconds: None,
            seed: DEFAULT_SEED,
            pace: None,
            live: false,
            name: DEFAULT_NAME.into(),
            integration: None,
            integration_seconds: None,
            channels: None,
            polarisations: None,
            packet_inputs: None,
            own_stages: None,
            beams: None,
            input: None,
            array: None,
            start: None,
            begun: None,
            tuning: Tuning::default(),
            rulings: Rulings::default(),
        }
    }
}

/// How simulated samples are written to files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RecordingFormat {
    /// The VLBI Data Interchange Format
    Vdif,
    /// PSRDADA
    Dada,
}

impl RecordingFormat {
    fn path(self, directory: &Path, antenna: usize) -> PathBuf {
        let extension = if self == Self::Vdif { "vdif" } else { "dada" };
        directory.join(format!("antenna_{antenna}.{extension}"))
    }
}

/// An observation that has been checked, with its files read and its defaults filled in.
struct Plan {
    instrument: Instrument,
    inputs: Vec<Input>,
    /// Those that the workers listen to, in order.
    heard: Vec<HeardAntenna>,
    /// Each antenna, were it simulated.
    simulated: Vec<SimulatedAntenna>,
    packet_inputs: PacketInputs,
    changes: Changes,
    /// Those of the sources. `None` to go on until an input ends.
    blocks: Option<u64>,
    pace: Option<f64>,
    /// What the request allows, but probably doesn't mean.
    doubts: Vec<String>,
}

impl Plan {
    fn simulated_blocks(&self) -> u64 {
        self.blocks.unwrap_or(DEFAULT_BLOCKS)
    }

    /// The fewest of a source's blocks that make whole integrations.
    fn checkpoint_blocks(&self) -> u64 {
        let spectra = self.instrument.integration * self.instrument.band.channels as u64;
        spectra >> spectra.trailing_zeros().min(CHANNELS.ilog2())
    }
}

impl Observation {
    /// The network that makes the observation.
    pub fn network(&self) -> Result<Network> {
        let plan = self.plan()?;
        let network = wiring::network(&self.name, &plan)?;
        let (inputs, channels) = (plan.inputs.len(), plan.instrument.band.channels);
        // Half of the limit leaves room for the other queues, and keeps the network's file small enough too.
        let enough = inputs.div_ceil(limits::CHANNELS / 2 / channels);
        ensure!(
            network.channels.len() <= limits::CHANNELS || plan.packet_inputs.get() >= enough,
            "{inputs} inputs and {channels} channels take {} queues, and a network may have {}. Larger packets take fewer: \
             give the array file `packet_inputs = {enough}` or more, or give --packet-inputs",
            network.channels.len(),
            limits::CHANNELS
        );
        plan.changes.apply(network)
    }

    /// What the request allows, but probably doesn't mean.
    pub fn doubts(&self) -> Result<Vec<String>> {
        Ok(self.plan()?.doubts)
    }

    /// What generators put in the sky.
    pub fn truth(&self) -> Result<Truth> {
        Truth::of(&self.plan()?)
    }

    /// Reads each recording as it would be played, and gives its antenna, its path and what is wrong with it.
    pub fn survey(&self) -> Result<impl Iterator<Item = Result<(usize, PathBuf, Faults)>>> {
        let Plan { inputs, blocks, .. } = self.plan()?;
        let survey = move |(antenna, mut input): (usize, Input)| {
            let recording = input.recording_mut()?;
            recording.blocks = blocks.into_iter().chain(recording.blocks).min();
            Some(recording.count_faults().map(|faults| (antenna, recording.path.clone(), faults)))
        };
        let mut surveys = inputs.into_iter().enumerate().filter_map(survey).peekable();
        ensure!(surveys.peek().is_some(), "the observation has no recording; give --input or --array");
        Ok(surveys)
    }

    /// Writes what generators would give as one new file for each antenna, for [`Observation::input`].
    pub fn record(&self, directory: &Path, format: RecordingFormat) -> Result<()> {
        /// Antennas that are recorded together share the work on the sky, but each holds a file open.
        const OPEN_FILES: usize = 64;
        let (plan, isa) = (self.plan()?, selected_isa()?);
        let (catalogue, Band { sample_rate, centre_frequency, sideband, .. }) =
            (plan.instrument.field.catalogue(), plan.instrument.band);
        ensure!(
            f64::from(sample_rate as u32) == sample_rate,
            "{sample_rate} samples a second cannot be recorded"
        );
        let band = StatedBand {
            sample_rate: sample_rate as u32,
            centre_frequency: Some(centre_frequency),
            sideband,
        };
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        for antennas in plan.simulated.chunks(OPEN_FILES) {
            let create = |antenna: &SimulatedAntenna| {
                Writer::create(&format.path(directory, antenna.number), band)
                    .map(|it| it.made_by(Maker::Generator))
            };
            let mut writers = antennas.iter().map(create).collect::<Result<Vec<_>>>()?;
            for block in 0..plan.simulated_blocks() {
                for (writer, antenna) in writers.iter_mut().zip(antennas) {
                    writer.write(&antenna.block(isa, &catalogue, block))?;
                }
            }
            writers.into_iter().try_for_each(Writer::finish)?;
        }
        Ok(())
    }

    fn plan(&self) -> Result<Plan> {
        self.integration.map(check_integration).transpose()?;
        ensure!(
            self.pace.is_none_or(|pace| pace > 0.0 && pace.is_finite()),
            "--pace must be a number above 0"
        );
        let file = self.in_array_file(self.array.as_deref().map(ArrayFile::load).transpose())?;
        let division = self.division(file.as_ref())?;
        let mut inputs = self.inputs(file.as_ref(), division)?;
        let is_of_samples = |input: &Input| matches!(input, Input::Generator {} | Input::Recording(_));
        if let Some(number) = inputs.iter().position(is_of_samples).filter(|_| division.channelized) {
            bail!(
                "the array file has `spectra`, but antenna {} is a generator or a recording, which give samples; give it \
                 an input like {{ kind = \"live\", sender = \"HOST\" }}",
                number / division.polarisations
            );
        }
        let has_generator = inputs.iter().any(|input| matches!(input, Input::Generator {}));
        let has_live = inputs.iter().any(|input| matches!(input, Input::Live(_)));
        let is_all_generated = inputs.iter().all(|input| matches!(input, Input::Generator {}));
        let (antennas, mut doubts) = (inputs.len() / division.polarisations, Vec::new());

        let start = self.start.or(self.in_array_file(file.as_ref().map_or(Ok(None), ArrayFile::start))?);
        let numbers =
            self.in_array_file(file.as_ref().map_or(Ok(Vec::new()), |file| file.numbers(division)))?;
        let packet_inputs =
            self.packet_inputs.or(file.as_ref().and_then(|file| file.packet_inputs)).unwrap_or_default();
        let heard = live::heard(&inputs, &numbers, packet_inputs, self.live)?;
        let start = if self.live || heard.is_empty() {
            start
        } else {
            Some(live::start_of_night(start.or(self.begun))?)
        };
        self.rulings.apply(&mut inputs)?;
        let mut recordings = Recordings::open(&mut inputs, start.unwrap_or_else(Timestamp::now))?;
        let mut statements = vec![("the command line".to_owned(), self.tuning)];
        statements.extend(file.iter().map(|file| ("the array file".to_owned(), file.tuning())));
        statements.extend(recordings.tunings());
        let spectra =
            self.in_array_file(file.as_ref().map_or(Ok(None), |file| file.settled_spectra(division)))?;
        let sample_rate = spectra.map(|spectra| spectra.channels as f64 * spectra.channel_width());
        statements.insert(
            0,
            ("`channels` times `channel_width`".into(), Tuning { sample_rate, ..Tuning::default() }),
        );
        let tuning = Tuning::agreed(&statements)?;
        ensure!(
            is_all_generated || !tuning.lacks_frequency(),
            "the sample rate is not the seeded sky's, and nothing tells the centre frequency; give \
             --centre-frequency and --sideband, or the array file's `centre_frequency` and `sideband`"
        );
        if let Some(path) = recordings.first_foreign().filter(|_| tuning.centre_frequency.is_none()) {
            bail!(
                "{} does not tell its centre frequency; give --centre-frequency and --sideband, or the array file's \
                 `centre_frequency` and `sideband`",
                path.display()
            );
        }
        ensure!(
            !has_live || tuning.centre_frequency.is_some(),
            "live antennas do not tell their centre frequency; give --centre-frequency and --sideband, or the array \
             file's `centre_frequency` and `sideband`"
        );
        let Band { sample_rate, centre_frequency, sideband, .. } = tuning.band()?;
        let band = Band { sample_rate, centre_frequency, sideband, ..division };
        ensure!(
            heard.is_empty()
                || band.channelized
                || band.sample_rate % if self.live { 1000.0 } else { 1.0 } == 0.0,
            "VDIF packets cannot carry {} samples a second",
            band.sample_rate
        );
        recordings.set_sample_rate(tuning.sample_rate)?;
        let is_wideband = match file.as_ref().map(|file| file.wideband) {
            None => false,
            Some(Some(stated)) => stated,
            Some(None) => !(has_generator || self.input.is_some() && recordings.are_simulated()?),
        };
        let start = recordings.line_up(start, band, has_live, &mut doubts)?;
        let integration = self.integration(file.as_ref(), band)?;
        let instrument = match &file {
            Some(file) => self.in_array_file(file.instrument(band, start, integration, is_wideband))?,
            None => self.seeded(band, antennas, integration)?,
        };
        ensure!(
            !(has_generator && instrument.field.catalogue().wideband),
            "generators give no wideband phases; remove `wideband = true` from the array file"
        );
        doubts.extend(instrument.search.limitation(band));
        if self.seconds.is_none() && has_generator && has_live {
            let seconds = DEFAULT_BLOCKS as f64 * band.of_sources().block_seconds();
            doubts.push(format!("the array's generators end the observation after {seconds:.1} s; give --seconds for a longer one"));
        }

        let blocks = self.seconds.map(|seconds| {
            ensure!(seconds > 0.0 && seconds <= MOST_SECONDS, "--seconds must be above 0 and at most a year");
            Ok(band.source_blocks(((seconds / band.block_seconds()).round() as u64).max(1)))
        });
        let (positions, delays) = (instrument.layout.positions(), &instrument.labels.delays);
        let ut1_error = instrument.site.and_then(|site| site.ut1_error).filter(|_| is_wideband);
        let degrees = 360.0 * ut1_error.unwrap_or(0.0) * fringe_rate(band, &positions);
        if degrees > NOTICEABLE_DEGREES {
            doubts.push(format!(
                "the array file has no `ut1_offset`, so the longest baselines' phases may be off by {degrees:.0} degrees"
            ));
        }
        let simulation = Simulation {
            seed: self.seed,
            antennas,
            radius: array_radius(&positions),
            band: band.of_sources(),
            halvings: CHANNELS.div_ceil(band.channels).ilog2() as usize,
        };
        let simulated = (0..inputs.len()).map(|number| SimulatedAntenna {
            simulation,
            number,
            position: positions[number / band.polarisations],
            polarisation: number % band.polarisations,
            delay: delays.get(number).copied(),
        });
        let simulated = simulated.collect();
        let spread = instrument.longest_delay() - delays.iter().copied().reduce(f64::min).unwrap_or(0.0);
        ensure!(
            spread * band.sample_rate <= LONGEST_SHIFT as f64,
            "the cables' delays differ by {:.0} ns, which is over {LONGEST_SHIFT} samples; `delay_ns` is in nanoseconds",
            spread * 1e9
        );
        let mut changes = file.map(|file| file.changes()).unwrap_or_default();
        changes.extend(self.own_stages.clone().unwrap_or_default());
        Ok(Plan {
            instrument,
            inputs,
            heard,
            simulated,
            packet_inputs,
            changes,
            blocks: blocks.transpose()?,
            pace: self.pace,
            doubts,
        })
    }

    /// A band that has the right numbers of channels and polarisations.
    fn division(&self, file: Option<&ArrayFile>) -> Result<Band> {
        let agreed = |what: &str, flag: Option<usize>, key: Option<usize>| match flag.zip(key) {
            Some((flag, key)) if flag != key => {
                bail!("the command line has {flag} {what}, but the array file has {key}")
            }
            _ => Ok(flag.or(key)),
        };
        let channels = agreed("channels", self.channels, file.and_then(|file| file.channels))?;
        let channelized = file.is_some_and(|file| file.spectra.is_some());
        ensure!(
            !channelized || channels.is_some(),
            "the array file has `spectra`, so it needs `channels`: how many are kept"
        );
        Band { channelized, ..Band::SEEDED }.divided(
            channels,
            agreed("polarisations", self.polarisations, file.and_then(|file| file.polarisations))?,
        )
    }

    /// The blocks in an integration, if anything says.
    fn integration(&self, file: Option<&ArrayFile>, band: Band) -> Result<Option<u64>> {
        let seconds = self.integration_seconds.or(file.and_then(|file| file.integration_seconds));
        let Some(seconds) = seconds.filter(|_| self.integration.is_none()) else {
            return Ok(self.integration);
        };
        let (block, blocks) = (band.block_seconds(), (seconds / band.block_seconds()).round() as u64);
        ensure!(
            (1..=LONGEST_INTEGRATION).contains(&blocks),
            "`integration_seconds` is from {block:.4} (one block) to {:.1} in this band, not {seconds}",
            LONGEST_INTEGRATION as f64 * block
        );
        Ok(Some(blocks))
    }

    /// Each polarisation of each antenna.
    fn inputs(&self, file: Option<&ArrayFile>, division: Band) -> Result<Vec<Input>> {
        let recordings = self.input.as_deref().map(replay::Folder::open).transpose()?;
        let mut inputs = match file {
            Some(file) => self.in_array_file(file.inputs(division))?,
            None => {
                let found = recordings.as_ref().map(replay::Folder::by_place).transpose()?;
                let antennas = self.antennas.or(found.map(<[_]>::len)).unwrap_or(DEFAULT_ANTENNAS);
                (0..count_inputs(division, antennas, 1)?).map(|_| Input::Generator {}).collect()
            }
        };
        let Some(recordings) = recordings else { return Ok(inputs) };
        if let Some(number) = inputs.iter_mut().position(|input| input.recording_mut().is_some()) {
            bail!(
                "the array file names a recording for antenna {}, and --input names another; give only one",
                number / division.polarisations
            );
        }
        recordings.inputs(&inputs, division.polarisations)
    }

    fn in_array_file<T>(&self, result: Result<T>) -> Result<T> {
        result.with_context(|| self.array.as_deref().unwrap_or(Path::new("")).display().to_string())
    }

    fn seeded(&self, band: Band, antennas: usize, integration: Option<u64>) -> Result<Instrument> {
        let beams = self.beams.unwrap_or(antennas.div_ceil(8).min(FULL_BEAMS));
        check_size(antennas, beams)?;
        Ok(Instrument {
            band,
            layout: Layout::Seeded { seed: self.seed, antennas },
            field: Field::Seeded { seed: self.seed, beams },
            integration: integration.unwrap_or(usual_integration(band)),
            search: SearchRequest::SEEDED.settle(band)?,
            flagging: Flagging::default(),
            site: None,
            labels: Labels::default(),
            given: None,
            spectra: None,
        })
    }
}

/// As many samples as the full array's, in the band's blocks.
fn usual_integration(band: Band) -> u64 {
    (FULL_INTEGRATION * CHANNELS as u64 / band.channels as u64).min(LONGEST_INTEGRATION)
}
