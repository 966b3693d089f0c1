//! The `recording` kind.

use std::fs::File;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use jiff::Timestamp;
use kahn_process::Damage;
use kahn_process::prelude::*;
use kahn_process::{FileGuard, FileSum, Params};
use serde_json::Value;

use crate::reader::BUFFER_BYTES;
use crate::reads::{self, Spans};
use crate::vdif::Ruling;
use crate::{BLOCK_SAMPLES, Description, Faults, Player, Progress, Reader, Sample, Selection};

const SAMPLES: Out<Sample> = Out::new(0, "samples");

/// CPU seconds to read and unpack one sample from the page cache, and to make one from real samples.
const SAMPLE_COST: f64 = 0.5e-9;
const REAL_SAMPLE_COST: f64 = 15e-9;

/// More would swell the network. Each worker then finds them for itself.
const MOST_SURVEYED_RUNS: usize = 256;

/// Plays one stream of a VDIF or DADA file, in blocks of 262,144 complex samples. Missing and damaged
/// frames become zeros. A short last block is filled up with zeros, or left out if it holds nothing else.
#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Recording {
    /// The file. Every worker must find it at this path.
    pub path: PathBuf,
    /// The VDIF thread; by default the lowest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thread: Option<u16>,
    /// The frequency channel, from 0.
    #[serde(default)]
    pub channel: usize,
    /// The DADA polarization, or which of a VDIF file's two threads, from 0.
    #[serde(default, alias = "polarisation")]
    pub polarization: usize,
    /// The file's samples per second, real or complex, if it states none. A file that states another is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample_rate: Option<f64>,
    /// Ranges of a VDIF file's bytes, each as its first and the one after its last. Frames that start there are not played.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leave_out: Vec<[u64; 2]>,
    /// Believes the times of VDIF frames that are out of order, even where others are missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reordered: bool,
    /// If false, a file that was cut short is refused. By default all that is whole is played.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allow_truncated: Option<bool>,
    /// The time of the first sample to play, such as "2027-01-05T14:00:00Z"; by default the file's first. Zeros are
    /// played until the file starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub start: Option<Timestamp>,
    /// Takes the file's first sample to be the first of an observation, whatever its timestamps say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ignore_start: bool,
    /// The most blocks to play; by default all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub blocks: Option<u64>,
    /// The fewest blocks to play, unless `blocks` is less. Zeros follow a file that is shorter.
    #[serde(default)]
    pub least_blocks: u64,
    /// Makes every hole in the file at least this many zeros, so that later stages can tell it from samples.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least_gap: Option<u16>,
    /// Releases blocks by the clock, at this many times real time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<f64>,
    /// Asks checkpoints to wait for a multiple of this many blocks, where later stages have least to save.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_blocks: Option<NonZeroU64>,
    /// Tells the file from another of its name. It is filled in when a job is submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u32>,
    /// Checksums of all of the file, and of those that follow it. They are filled in then too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub file_sums: Vec<FileSum>,
    /// Set when the process opens.
    #[serde(skip)]
    pub player: Option<Player>,
    /// So are these, one for each of `file_sums`.
    #[serde(skip)]
    pub guards: Vec<FileGuard>,
}

/// A recording's state.
#[derive(Default, Serialize, Deserialize)]
pub struct Playing {
    progress: Progress,
    /// Of the file that has been played so far.
    checksum: Option<u32>,
    /// The weight of the faults that were last reported.
    reported: u64,
}

impl Playing {
    fn blocks(&self) -> u64 {
        self.progress.played() / BLOCK_SAMPLES as u64
    }
}

const REPLACED: &str =
    "has been changed or replaced since the job began. Put the old file back, or start a new job";

impl Recording {
    /// Plays all of the first stream of a file.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), ..Self::default() }
    }

    /// Opens the stream.
    pub fn open_player(&self) -> Result<Player> {
        let reader = self.open_reader()?;
        reader.survey()?;
        Ok(Player::new(reader, self.start.map(Timestamp::as_nanosecond)))
    }

    /// What the file holds. Its start and length are right only if [`Self::open_player`] accepts it.
    pub fn describe(&self) -> Result<Description> {
        Ok(self.open_reader()?.description().clone())
    }

    fn open_reader(&self) -> Result<Reader> {
        let &Self { thread, channel, polarization, sample_rate, start, ignore_start, reordered, .. } = self;
        let near = start.map(|start| start.as_second().max(0) as u64);
        let ruling = Ruling { leave_out: self.leave_out.clone(), reordered };
        let pinned_files = self.file_sums.len();
        let pinned = self.file_sums.first().map(|sum| sum.survey.as_ref().unwrap_or(&Value::Null));
        // Earlier releases pinned a survey with no list around it, or nothing.
        let keeps_odd_frames = pinned.is_some_and(|it| !it.is_array());
        let selection = Selection {
            thread,
            channel,
            polarization,
            sample_rate,
            ignore_start,
            near,
            ruling,
            pinned_files,
            keeps_odd_frames,
            pinned_sequels: self.file_sums.iter().filter_map(|sum| sum.name.clone()).collect(),
        };
        let survey = pinned.and_then(|it| serde_json::from_str(it.get(0).unwrap_or(it).as_str()?).ok());
        let reader = Reader::open_unchecked(&self.path, &selection, survey)?;
        let is_same = self.checksum.is_none_or(|checksum| checksum == reader.description().checksum);
        ensure!(is_same, "{} {REPLACED}", self.path.display());
        Ok(reader)
    }

    /// Where the frames are, so that no worker need read the whole file for that. It is text, since TOML has no null,
    /// in a list that is empty if that would be too long.
    fn survey(params: &Params) -> Result<Option<Value>> {
        let reader = Self::deserialize(params)?.open_reader()?;
        let survey = reader.survey()?.filter(|survey| survey.runs() <= MOST_SURVEYED_RUNS);
        Ok(Some(Value::from_iter(survey.map(serde_json::to_string).transpose()?)))
    }

    /// Reads all that would be played, and counts what is wrong with it.
    pub fn count_faults(&mut self) -> Result<Faults> {
        self.open()?;
        let (mut state, mut block) = (Playing::default(), vec![Sample::default(); BLOCK_SAMPLES]);
        while !self.has_ended(&state) {
            self.player().play(&mut state.progress, &mut block)?;
        }
        Ok(state.progress.faults())
    }

    fn player(&self) -> &Player {
        self.player.as_ref().expect("a process is opened before it runs")
    }

    fn check_files(&mut self, read: &Spans) -> Result<()> {
        let files = self.player.iter().flat_map(|player| &player.description().files);
        for ((path, length), guard) in files.zip(&mut self.guards) {
            let checked = File::open(path).and_then(|file| {
                if guard.trusts_stamp() {
                    return guard.check(&file, 0..*length);
                }
                let inode = file.metadata()?.ino();
                let mut own = read.iter().filter(|(of, _)| *of == inode);
                own.try_for_each(|(_, span)| guard.check(&file, span.clone()))
            });
            checked.with_context(|| path.display().to_string())?;
        }
        Ok(())
    }

    fn is_same_file(&self, state: &Playing) -> bool {
        state.checksum.is_none_or(|checksum| checksum == self.player().description().checksum)
    }

    /// In samples.
    fn length(&self) -> u64 {
        self.player().span().end.max(self.least_blocks.saturating_mul(BLOCK_SAMPLES as u64))
    }

    fn has_ended(&self, state: &Playing) -> bool {
        self.blocks.is_some_and(|limit| state.blocks() >= limit) || state.progress.played() >= self.length()
    }

    /// Logs the first fault, each tenfold increase, and the totals.
    fn report_faults(&self, state: &mut Playing) {
        let (faults, has_ended) = (state.progress.faults(), self.has_ended(state));
        if faults.weight() > if has_ended { 0 } else { state.reported.saturating_mul(10) } {
            let when =
                if has_ended { "in all".into() } else { format!("up to block {}", state.blocks() - 1) };
            tracing::warn!("{} is damaged; {when}, {faults}", self.path.display());
            state.reported = faults.weight();
        }
        if let Some(truncation) =
            self.player().description().truncation.as_ref().filter(|_| state.blocks() == 1)
        {
            tracing::warn!("{} was cut short, and the rest is played: {truncation}", self.path.display());
        }
    }
}

impl Kind for Recording {
    const NAME: &str = "recording";
    const VERSION: u32 = 5;
    type State = Playing;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        if let Some(pace) = self.pace {
            ensure!(pace > 0.0, "`pace` must be positive, not {pace}");
        }
        declare.reads_file = Some(self.path.clone());
        let (player, path) = (self.open_player()?, self.path.display());
        let (description, span) = (player.description(), player.span());
        if let (Some(truncation), Some(false)) = (&description.truncation, self.allow_truncated) {
            bail!("{path} was cut short, and `allow_truncated` is false: {truncation}");
        }
        ensure!(
            description.sample_rate.is_some() || self.pace.is_none() && self.start.is_none(),
            "{path} tells no sample rate, which `pace` and `start` need; give `sample_rate`"
        );
        let rate = description.complex_rate();
        if let Some(start) = self.start {
            ensure!(!self.ignore_start, "`start` cannot be given with `ignore_start`");
            ensure!(
                description.start.is_some(),
                "{path} tells no time, so it cannot be played from a `start`"
            );
            ensure!(!span.is_empty(), "{path} ends before `start`, {start}");
            ensure!(
                span.start as f64 / rate < 86_400.0,
                "{path} starts more than a day after `start`, {start}"
            );
        }
        declare.pinned.insert("checksum".into(), description.checksum.into());
        declare.sum_files(description.files.clone(), &self.file_sums);
        declare.survey = Some(Self::survey);
        let block_bytes = BLOCK_SAMPLES * size_of::<Sample>();
        declare.output(SAMPLES, Size::Exactly(block_bytes)).traffic(rate * size_of::<Sample>() as f64);
        declare.scratch_bytes = BUFFER_BYTES + if description.complex { 0 } else { 2 * block_bytes };
        declare.cost = Some(rate * if description.complex { SAMPLE_COST } else { REAL_SAMPLE_COST });
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        let player = self.open_player()?;
        let guard = |((path, _), sum): (&(PathBuf, u64), &FileSum)| {
            File::open(path).and_then(|file| sum.guard(&file)).with_context(|| path.display().to_string())
        };
        self.guards =
            player.description().files.iter().zip(&self.file_sums).map(guard).collect::<Result<_>>()?;
        self.player = Some(player);
        Ok(())
    }

    fn read(&self, state: &Playing, reads: &mut Reads) -> Read<()> {
        // A shorter file in its place must fail the firing, and not end the stream.
        if self.has_ended(state) && self.is_same_file(state) { reads.end() } else { Ok(()) }
    }

    fn fire(&mut self, state: &mut Playing, (): (), writes: &mut Writes) -> Result<()> {
        ensure!(self.is_same_file(state), "{} {REPLACED}", self.path.display());
        state.checksum = Some(self.player().description().checksum);
        let mut block = Token::zeroed(BLOCK_SAMPLES);
        let play = || self.player().play_with_holes(&mut state.progress, block.make_mut());
        let needs_spans = !self.guards.iter().all(FileGuard::trusts_stamp);
        let (holes, read) = reads::noting(needs_spans, play);
        let holes = holes?;
        self.check_files(&read)?;
        if let Some(least) = self.least_gap.map(usize::from) {
            for hole in holes {
                let start = hole.start.min(BLOCK_SAMPLES - least);
                block.make_mut()[start..hole.end.max(start + least)].fill(Sample::default());
            }
        }
        self.report_faults(state);
        // Blocks are no whole number of VDIF frames, so a file of whole blocks ends in a little padding.
        let is_short = state.progress.played() > self.length();
        if !is_short || block.iter().any(|&sample| sample != Sample::default()) {
            writes.write(SAMPLES, block);
        }
        Ok(())
    }

    fn due(&self, state: &Playing) -> Option<Duration> {
        // A block is due when its last sample would have arrived.
        let (pace, samples) = (self.pace?, state.progress.played() + BLOCK_SAMPLES as u64);
        let seconds = samples as f64 / self.player().description().complex_rate() / pace;
        Some(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
    }

    fn damage(&self, state: &Playing) -> Option<Damage> {
        let faults = Some(state.progress.faults()).filter(|faults| faults.gap_samples > 0)?;
        let sample_bytes = if self.player().description().complex { size_of::<Sample>() as u64 } else { 1 };
        let cause = format!("{} is damaged; so far, {faults}", self.path.display());
        Some(Damage { gap_bytes: faults.gap_samples * sample_bytes, cause })
    }

    fn is_cheap_to_save(&self, state: &Playing) -> bool {
        self.checkpoint_blocks.is_none_or(|blocks| state.blocks() % blocks == 0)
    }
}
