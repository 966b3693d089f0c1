//! An observation as the command line asks for it.

mod array_file;
mod inputs;
mod live;
mod manifest;
mod recordings;
mod site;
mod truth;
mod tuning;
mod wiring;

use std::path::{Path, PathBuf};

use jiff::Timestamp;
use kahn_network::Network;
use kahn_process::prelude::*;
use kahn_recordings::{Faults, StatedBand, Writer};

use self::array_file::ArrayFile;
use self::inputs::Input;
pub use self::live::{HeardAntenna, Sending};
pub use self::manifest::{Instrument, Manifest};
use self::recordings::Recordings;
pub use self::site::Site;
pub use self::truth::{StormTruth, Truth};
pub use self::tuning::Tuning;
use crate::band::Band;
use crate::search::SearchRequest;
use crate::sky::{Field, Layout, SimulatedAntenna, Simulation, array_radius};
use crate::units::FULL_INTEGRATION;
use crate::{Flagging, check_integration, check_size, selected_isa};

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
    /// Seconds of sky, rounded to blocks of 262,144 samples [default: 576 blocks, 60.4 s at 2.5 MS/s; or all of the recordings or feeds]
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
    /// Blocks in an integration, up to 96 (10.07 s) [default: 96, or fewer if fringes turn on long baselines]
    #[arg(long, value_name = "BLOCKS")]
    pub integration: Option<u64>,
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
    /// What the antennas sample.
    #[command(flatten)]
    pub tuning: Tuning,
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
            beams: None,
            input: None,
            array: None,
            start: None,
            tuning: Tuning::default(),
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
    /// `None` to go on until an input ends.
    blocks: Option<u64>,
    pace: Option<f64>,
    /// What the request allows, but probably doesn't mean.
    doubts: Vec<String>,
}

impl Plan {
    fn simulated_blocks(&self) -> u64 {
        self.blocks.unwrap_or(DEFAULT_BLOCKS)
    }
}

impl Observation {
    /// The network that makes the observation.
    pub fn network(&self) -> Result<Network> {
        wiring::network(&self.name, &self.plan()?)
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
        let (catalogue, Band { sample_rate, centre_frequency, sideband }) =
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
            let create =
                |antenna: &SimulatedAntenna| Writer::create(&format.path(directory, antenna.number), band);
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
        let (file, mut inputs) = self.inputs()?;
        let has_generator = inputs.iter().any(|input| matches!(input, Input::Generator {}));
        let has_live = inputs.iter().any(|input| matches!(input, Input::Live(_)));
        let is_all_generated = inputs.iter().all(|input| matches!(input, Input::Generator {}));
        let (antennas, mut doubts) = (inputs.len(), Vec::new());

        let start = self.start.or(self.in_array_file(file.as_ref().map_or(Ok(None), ArrayFile::start))?);
        let heard = live::heard(&inputs, self.live)?;
        let start = if self.live || heard.is_empty() { start } else { Some(live::start_of_night(start)?) };
        let mut recordings = Recordings::open(&mut inputs, start.unwrap_or_else(Timestamp::now))?;
        let mut statements = vec![("the command line".to_owned(), self.tuning)];
        statements.extend(file.iter().map(|file| ("the array file".to_owned(), file.tuning())));
        statements.extend(recordings.tunings());
        let tuning = Tuning::agreed(&statements)?;
        ensure!(
            is_all_generated || !tuning.lacks_frequency(),
            "the sample rate is not the seeded sky's, and nothing tells the centre frequency; give \
             --centre-frequency and --sideband, or the array file's `centre_frequency` and `sideband`"
        );
        let band = tuning.band()?;
        ensure!(
            heard.is_empty() || band.sample_rate % if self.live { 1000.0 } else { 1.0 } == 0.0,
            "VDIF packets cannot carry {} samples a second",
            band.sample_rate
        );
        recordings.set_sample_rate(tuning.sample_rate)?;
        let is_simulated = has_generator || self.input.is_some() && recordings.are_simulated();
        let start = recordings.line_up(start, has_live, &mut doubts)?;
        let instrument = match &file {
            Some(file) => {
                self.in_array_file(file.instrument(band, start, self.integration, !is_simulated))?
            }
            None => self.seeded(band, antennas)?,
        };
        ensure!(
            !(has_generator && instrument.field.catalogue().wideband),
            "generators give no wideband phases; remove `wideband = true` from the array file"
        );
        if self.seconds.is_none() && has_generator && has_live {
            let seconds = DEFAULT_BLOCKS as f64 * band.block_seconds();
            doubts.push(format!("the array's generators end the observation after {seconds:.1} s; give --seconds for a longer one"));
        }

        let blocks = self.seconds.map(|seconds| {
            ensure!(seconds > 0.0 && seconds <= MOST_SECONDS, "--seconds must be above 0 and at most a year");
            Ok(((seconds / band.block_seconds()).round() as u64).max(1))
        });
        let positions = instrument.layout.positions();
        let simulation = Simulation { seed: self.seed, antennas, radius: array_radius(&positions), band };
        let simulated = (positions.into_iter().enumerate())
            .map(|(number, position)| SimulatedAntenna { simulation, number, position })
            .collect();
        Ok(Plan {
            instrument,
            inputs,
            heard,
            simulated,
            blocks: blocks.transpose()?,
            pace: self.pace,
            doubts,
        })
    }

    /// The array file if there is one, and each antenna's input.
    fn inputs(&self) -> Result<(Option<ArrayFile>, Vec<Input>)> {
        let recordings = self.input.as_deref().map(inputs::recordings_in).transpose()?;
        let (file, mut inputs) = match &self.array {
            Some(path) => {
                self.in_array_file(ArrayFile::load(path)).map(|(file, inputs)| (Some(file), inputs))?
            }
            None => {
                let antennas =
                    self.antennas.or(recordings.as_ref().map(Vec::len)).unwrap_or(DEFAULT_ANTENNAS);
                check_size(antennas, 1)?;
                (None, (0..antennas).map(|_| Input::Generator {}).collect())
            }
        };
        let Some(recordings) = recordings else { return Ok((file, inputs)) };
        let (found, antennas) = (recordings.len(), inputs.len());
        ensure!(found == antennas, "--input has {found} recordings, for {antennas} antennas");
        if let Some(number) = inputs.iter_mut().position(|input| input.recording_mut().is_some()) {
            bail!(
                "the array file names a recording for antenna {number}, and --input names another; give only one"
            );
        }
        Ok((file, recordings))
    }

    fn in_array_file<T>(&self, result: Result<T>) -> Result<T> {
        result.with_context(|| self.array.as_deref().unwrap_or(Path::new("")).display().to_string())
    }

    fn seeded(&self, band: Band, antennas: usize) -> Result<Instrument> {
        let beams = self.beams.unwrap_or(antennas.div_ceil(8).min(FULL_BEAMS));
        check_size(antennas, beams)?;
        Ok(Instrument {
            band,
            layout: Layout::Seeded { seed: self.seed, antennas },
            field: Field::Seeded { seed: self.seed, beams },
            integration: self.integration.unwrap_or(FULL_INTEGRATION),
            search: SearchRequest::SEEDED.settle(band)?,
            flagging: Flagging::default(),
            site: None,
        })
    }
}
