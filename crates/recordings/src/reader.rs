//! Opens a recording of either format.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::{SAMPLE_RATE, Sample, dada, vdif};

/// The most bytes that a reader takes from a file at once, and so the longest frame or header.
pub(crate) const BUFFER_BYTES: usize = 1 << 20;

/// Files are read in runs of about this size, which stay in the cache until they are unpacked.
pub(crate) const RUN_BYTES: usize = 128 << 10;

/// A longer hole is taken for a corrupt timestamp, which could otherwise stand for years of zeros.
pub(crate) const LONGEST_GAP_SECONDS: u32 = 60;

/// Which stream of a recording to read, and how.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection {
    /// The VDIF thread; by default the lowest.
    pub thread: Option<u16>,
    /// The frequency channel.
    pub channel: usize,
    /// The DADA polarization.
    pub polarization: usize,
    /// Samples per second. It places the frames of a file that states no rate, and must match one that does.
    pub sample_rate: Option<f64>,
    /// Whether to read what there is of a file that was cut short, instead of refusing it.
    pub allow_truncated: bool,
}

/// What the selected stream holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Description {
    /// Its length, gaps included.
    pub samples: u64,
    /// Samples per second, if the file or the selection tells.
    pub sample_rate: Option<f64>,
    /// Whether the samples are complex. Real ones are read with `im` zero.
    pub complex: bool,
    /// Bits in a real or an imaginary part, as stored.
    pub bits: usize,
    /// The time of sample 0, in nanoseconds of Unix time, if the file tells.
    pub start: Option<u64>,
}

/// The Unix nanosecond that is `samples` after another.
pub(crate) fn instant(nanosecond: u64, samples: u64, sample_rate: Option<f64>) -> Option<u64> {
    let later = samples as f64 * 1e9 / sample_rate.unwrap_or(SAMPLE_RATE.into());
    nanosecond.checked_add(later.round() as u64)
}

/// A place in a stream. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub(crate) sample: u64,
    /// The first VDIF frame of the file that is not used up. Gaps keep it from following from `sample`.
    pub(crate) frame: u64,
}

impl Position {
    /// How many samples come before it.
    pub fn sample(&self) -> u64 {
        self.sample
    }
}

#[derive(Debug)]
enum Stream {
    Vdif(vdif::Stream),
    Dada(dada::Stream),
}

/// One stream of a recording. Between reads it holds no buffer and no open file, so a process can have
/// thousands.
#[derive(Debug)]
pub struct Reader {
    path: PathBuf,
    stream: Stream,
    description: Description,
}

impl Reader {
    /// Tells the format from the file's first bytes, and checks the headers at its start and end.
    pub fn open(path: &Path, selection: &Selection) -> Result<Self> {
        let (stream, description) =
            open_stream(path, selection).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path: path.to_owned(), stream, description })
    }

    /// What the stream holds.
    pub fn description(&self) -> &Description {
        &self.description
    }

    /// Fills `samples` from `position`, and moves it past them. Samples that are missing, flagged invalid
    /// or beyond the end are zero.
    pub fn read(&self, position: &mut Position, samples: &mut [Sample]) -> Result<()> {
        bytemuck::fill_zeroes(samples);
        match &self.stream {
            Stream::Vdif(stream) => stream.read(*position, samples).map(|frame| position.frame = frame),
            Stream::Dada(stream) => stream.read(position.sample, samples),
        }
        .with_context(|| format!("cannot read {}", self.path.display()))?;
        position.sample += samples.len() as u64;
        Ok(())
    }
}

fn open_stream(path: &Path, selection: &Selection) -> Result<(Stream, Description)> {
    const FORMATS: &str = "only VDIF and DADA can be read";
    if let Some(rate) = selection.sample_rate {
        ensure!(rate > 0.0 && rate.is_finite(), "`sample_rate` must be positive, not {rate}");
    }
    // Asked before opening, which would wait for ever on a pipe.
    ensure!(path.metadata()?.is_file(), "it is not a regular file");
    let mut start = Vec::new();
    File::open(path)?.take(160).read_to_end(&mut start)?;
    let is_card = |card: &[u8]| card.is_ascii() && card.get(8) == Some(&b'=') && !card.contains(&b'\n');
    let (stream, description) = match start[..] {
        [] => bail!("it is empty"),
        [0xed, 0xde, 0xad, 0xab, ..] => bail!("it is a Mark 5B recording; {FORMATS}"),
        _ if start.chunks(80).all(is_card) => bail!("it is a GUPPI raw or FITS file; {FORMATS}"),
        _ if dada::starts_header(&start) => {
            dada::Stream::open(path, selection).map(|(stream, found)| (Stream::Dada(stream), found))?
        }
        _ => vdif::Stream::open(path, selection).map(|(stream, found)| (Stream::Vdif(stream), found))?,
    };
    ensure!(description.samples > 0, "it holds no samples");
    if let (Some(stated), Some(given)) = (description.sample_rate, selection.sample_rate) {
        ensure!(
            is_same_rate(stated, given),
            "it states {stated} samples a second, but `sample_rate` is {given}"
        );
    }
    Ok((
        stream,
        Description { sample_rate: description.sample_rate.or(selection.sample_rate), ..description },
    ))
}

/// DADA headers round the sampling interval, often to six digits.
pub(crate) fn is_same_rate(one: f64, other: f64) -> bool {
    (one / other - 1.0).abs() < 1e-5
}

/// Checks a choice among the `count` channels or polarizations of a file.
pub(crate) fn check_choice(what: &str, chosen: usize, count: usize) -> Result<()> {
    ensure!(chosen < count, "it has no {what} {chosen}: there are {count}, numbered from 0");
    Ok(())
}

/// What to do about a file that was cut short.
pub(crate) const TRUNCATION_ADVICE: &str = "set `allow_truncated` to read what there is";
