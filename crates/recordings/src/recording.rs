//! The `recording` kind.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use kahn_process::prelude::*;

use crate::reader::{BUFFER_BYTES, is_same_rate};
use crate::{BLOCK_SAMPLES, Position, Reader, SAMPLE_RATE, Sample, Selection};

const SAMPLES: Out<Sample> = Out::new(0, "samples");

/// CPU seconds to read and unpack one sample, from the page cache.
const SAMPLE_COST: f64 = 0.5e-9;

/// Plays one stream of a VDIF or DADA file, in blocks of 262,144 complex samples. Missing and invalid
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
    /// The DADA polarization, from 0.
    #[serde(default, alias = "polarisation")]
    pub polarization: usize,
    /// Samples per second. Without it, a file at any rate but 2.5 MS/s is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample_rate: Option<f64>,
    /// Plays what there is of a file that was cut short, instead of refusing it.
    #[serde(default)]
    pub allow_truncated: bool,
    /// Lets an observation play it beside recordings whose timestamps start at another time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ignore_start: bool,
    /// The most blocks to play; by default all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub blocks: Option<u64>,
    /// Releases blocks by the clock, at this many times real time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<f64>,
    /// Asks checkpoints to wait for a multiple of this many blocks, where later stages have least to save.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_blocks: Option<NonZeroU64>,
    /// Set when the process opens.
    #[serde(skip)]
    pub reader: Option<Reader>,
}

impl Recording {
    /// Plays all of the first stream of a file.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), ..Self::default() }
    }

    /// Opens the stream, and refuses one that cannot stand for an antenna.
    pub fn open_reader(&self) -> Result<Reader> {
        let &Self { thread, channel, polarization, sample_rate, allow_truncated, .. } = self;
        let selection = Selection { thread, channel, polarization, sample_rate, allow_truncated };
        let reader = Reader::open(&self.path, &selection)?;
        let path = self.path.display();
        ensure!(reader.description().complex, "{path} holds real samples, but an antenna's are complex");
        if let Some(rate) = reader.description().sample_rate {
            ensure!(
                is_same_rate(rate, self.rate()),
                "{path} holds {rate} samples a second, but an antenna gives {SAMPLE_RATE}; \
                 set `sample_rate = {rate}` to play it all the same"
            );
        }
        Ok(reader)
    }

    /// The Unix nanosecond of the first sample, if the file can be read and tells, and is to be believed.
    pub fn start(&self) -> Option<u64> {
        (!self.ignore_start).then(|| self.open_reader().ok()?.description().start)?
    }

    /// Refuses recordings that are to be played side by side, if their files start at different times. One that
    /// cannot be opened is left for its process to refuse.
    pub fn check_in_step<'a>(recordings: impl IntoIterator<Item = &'a Self>) -> Result<()> {
        let mut starts = recordings.into_iter().filter_map(|each| Some((each, each.start()?)));
        let Some((first, first_start)) = starts.next() else { return Ok(()) };
        for (other, start) in starts {
            let apart = Duration::from_nanos(start.abs_diff(first_start));
            ensure!(
                apart.as_secs_f64() * first.rate() < 0.5,
                "{} and {} start {apart:?} apart, so their samples would not line up. Cut them to one start; \
                 or if only a timestamp is wrong, give that input `ignore_start = true` in an array file",
                first.path.display(),
                other.path.display()
            );
        }
        Ok(())
    }

    fn rate(&self) -> f64 {
        self.sample_rate.unwrap_or(SAMPLE_RATE.into())
    }

    fn reader(&self) -> &Reader {
        self.reader.as_ref().expect("a process is opened before it runs")
    }
}

fn blocks_before(position: &Position) -> u64 {
    position.sample() / BLOCK_SAMPLES as u64
}

impl Kind for Recording {
    const NAME: &str = "recording";
    type State = Position;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        if let Some(pace) = self.pace {
            ensure!(pace > 0.0, "`pace` must be positive, not {pace}");
        }
        self.open_reader()?;
        let block = Size::Exactly(BLOCK_SAMPLES * size_of::<Sample>());
        declare.output(SAMPLES, block).traffic(self.rate() * size_of::<Sample>() as f64);
        declare.scratch_bytes = BUFFER_BYTES;
        declare.cost = Some(self.rate() * SAMPLE_COST);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.reader = Some(self.open_reader()?);
        Ok(())
    }

    fn read(&self, position: &Position, reads: &mut Reads) -> Read<()> {
        let at_limit = self.blocks.is_some_and(|limit| blocks_before(position) >= limit);
        if at_limit || position.sample() >= self.reader().description().samples {
            return reads.end();
        }
        Ok(())
    }

    fn fire(&mut self, position: &mut Position, (): (), writes: &mut Writes) -> Result<()> {
        let mut block = Token::zeroed(BLOCK_SAMPLES);
        self.reader().read(position, block.make_mut())?;
        // Blocks are no whole number of VDIF frames, so a file of whole blocks ends in a little padding.
        let is_short = position.sample() > self.reader().description().samples;
        if !is_short || block.iter().any(|&sample| sample != Sample::default()) {
            writes.write(SAMPLES, block);
        }
        Ok(())
    }

    fn due(&self, position: &Position) -> Option<Duration> {
        // A block is due when its last sample would have arrived.
        let seconds = (position.sample() + BLOCK_SAMPLES as u64) as f64 / self.rate() / self.pace?;
        Some(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
    }

    fn is_cheap_to_save(&self, position: &Position) -> bool {
        self.checkpoint_blocks.is_none_or(|blocks| blocks_before(position) % blocks == 0)
    }
}
