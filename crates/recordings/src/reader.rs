//! Opens a recording of either format.

use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::source_file::SourceFile;
use crate::{Faults, Maker, SAMPLE_RATE, Sample, Sideband, dada, vdif};

/// The most bytes that a reader takes from a file at once, and so the longest frame or header.
pub(crate) const BUFFER_BYTES: usize = 1 << 20;

/// Files are read in runs of about this size, which stay in the cache until they are unpacked.
pub(crate) const RUN_BYTES: usize = 128 << 10;

/// A longer hole needs much data beyond it, or is refused, since a corrupt timestamp could stand for years of zeros.
pub(crate) const LONGEST_GAP_SECONDS: u32 = 60;

/// Which stream of a recording to read, and how.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The VDIF thread; by default the lowest.
    pub thread: Option<u16>,
    /// The frequency channel.
    pub channel: usize,
    /// The DADA polarization, or which of a VDIF file's two threads.
    pub polarization: usize,
    /// Samples per second. It places the frames of a file that states no rate, and must match one that does.
    pub sample_rate: Option<f64>,
    /// Whether to leave a DADA header's time unread, since it is known to be wrong.
    pub ignore_start: bool,
    /// About when it was recorded, in Unix seconds. VDIF's epochs repeat from 2032 on, and this tells them apart.
    pub near: Option<u64>,
    /// What to make of VDIF timestamps that contradict each other.
    pub ruling: vdif::Ruling,
    /// How many DADA parts its job began with, or 0 if it has yet to begin.
    pub pinned_files: usize,
    /// Plays VDIF frames that are stray, filled, or out of step at either end. Jobs of earlier releases count their samples so.
    pub keeps_odd_frames: bool,
    /// The names of those after the first, if the job has them.
    pub pinned_sequels: Vec<String>,
}

/// What the selected stream holds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Description {
    /// Its length, gaps included.
    pub samples: u64,
    /// Samples per second, if the file or the selection tells.
    pub sample_rate: Option<f64>,
    /// The true rate, if the header has rounded that one. It takes its place if it is selected.
    pub unrounded_rate: Option<f64>,
    /// Whether the samples are complex. Real ones are read with `im` zero.
    pub complex: bool,
    /// Bits in a real or an imaginary part, as stored.
    pub bits: usize,
    /// The time of sample 0, in nanoseconds of Unix time, if the file tells.
    pub start: Option<u64>,
    /// The middle of its band on the sky, in hertz, if the file tells.
    pub centre_frequency: Option<f64>,
    /// Which way its spectrum runs, if the file tells.
    pub sideband: Option<Sideband>,
    /// What a VDIF file says has made it.
    pub maker: Option<Maker>,
    /// The station that a VDIF file's frames name.
    #[serde(skip)]
    pub station: Option<u16>,
    /// Why what the file says of its band or its time makes no sense. Those are then left out.
    pub objection: Option<String>,
    /// How the file was cut short, if it was. All that is whole is read.
    pub truncation: Option<String>,
    /// Of the length and a few parts of the file, and of those that follow it.
    pub checksum: u32,
    /// That file and those that follow it, with their lengths.
    #[serde(skip)]
    pub files: Vec<(PathBuf, u64)>,
}

impl Description {
    /// How many of the file's samples make one complex sample.
    pub fn samples_per_complex(&self) -> f64 {
        if self.complex { 1.0 } else { 2.0 }
    }

    /// Complex samples a second, once real ones are converted. If the file tells no rate, it is [`SAMPLE_RATE`].
    pub fn complex_rate(&self) -> f64 {
        self.stored_rate() / self.samples_per_complex()
    }

    /// Which complex samples come from the file, if sample 0 is at this Unix nanosecond.
    pub fn span(&self, origin: Option<i128>) -> Range<u64> {
        let [start, end] = [0, self.samples as i64].map(|at| (self.lead(origin) + at).max(0) as u64);
        if self.complex { start..end } else { start.div_ceil(2)..end.div_ceil(2) }
    }

    /// How many of the file's samples would fit between that instant and its start.
    pub(crate) fn lead(&self, origin: Option<i128>) -> i64 {
        let nanoseconds = self.start.zip(origin).map_or(0, |(start, origin)| i128::from(start) - origin);
        (nanoseconds as f64 * 1e-9 * self.stored_rate()).round().clamp(-2e18, 2e18) as i64
    }

    fn stored_rate(&self) -> f64 {
        self.sample_rate.unwrap_or(usual_rate(self.complex))
    }
}

fn usual_rate(complex: bool) -> f64 {
    f64::from(if complex { SAMPLE_RATE } else { 2 * SAMPLE_RATE })
}

/// The Unix nanosecond that is `samples` after another.
pub(crate) fn instant(nanosecond: u64, samples: u64, sample_rate: Option<f64>, complex: bool) -> Option<u64> {
    let later = samples as f64 * 1e9 / sample_rate.unwrap_or(usual_rate(complex));
    nanosecond.checked_add(later.round() as u64)
}

/// A place in a stream. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub(crate) sample: u64,
    pub(crate) faults: Faults,
}

impl Position {
    /// How many samples come before it.
    pub fn sample(&self) -> u64 {
        self.sample
    }

    /// What was wrong with the file up to here.
    pub fn faults(&self) -> Faults {
        self.faults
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
    /// Tells the format from the file's first bytes, and checks its headers. An error may be a [`vdif::Refusal`].
    pub fn open(path: &Path, selection: &Selection) -> Result<Self> {
        let reader = Self::open_unchecked(path, selection, None)?;
        reader.survey()?;
        Ok(reader)
    }

    /// Leaves a [`vdif::Refusal`] to [`Self::survey`]. An `earlier` survey of the file saves reading every header.
    pub(crate) fn open_unchecked(
        path: &Path,
        selection: &Selection,
        earlier: Option<vdif::Survey>,
    ) -> Result<Self> {
        let (stream, description) = open_stream(path, selection, earlier)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path: path.to_owned(), stream, description })
    }

    /// What the stream holds.
    pub fn description(&self) -> &Description {
        &self.description
    }

    /// Where a VDIF file's frames are.
    pub(crate) fn survey(&self) -> Result<Option<&vdif::Survey>> {
        let Stream::Vdif(stream) = &self.stream else { return Ok(None) };
        stream.survey().map(Some).with_context(|| format!("cannot read {}", self.path.display()))
    }

    /// Fills `samples` from `position`, and moves it past them. Samples that are missing, flagged invalid
    /// or beyond the end are zero.
    pub fn read(&self, position: &mut Position, samples: &mut [Sample]) -> Result<()> {
        self.read_with_holes(position, samples).map(drop)
    }

    /// The same, which tells which of `samples` the file lacks.
    pub(crate) fn read_with_holes(
        &self,
        position: &mut Position,
        samples: &mut [Sample],
    ) -> Result<Vec<Range<usize>>> {
        bytemuck::fill_zeroes(samples);
        let mut filled = match &self.stream {
            Stream::Vdif(stream) => stream.read(position, samples),
            Stream::Dada(stream) => stream.read(position.sample, samples),
        }
        .with_context(|| format!("cannot read {}", self.path.display()))?;
        let expected =
            self.description.samples.saturating_sub(position.sample).min(samples.len() as u64) as usize;
        filled.sort_by_key(|part| part.start);
        let ends = [0].into_iter().chain(filled.iter().map(|part| part.end));
        let starts = filled.iter().map(|part| part.start).chain([expected]);
        let holes =
            Vec::from_iter(ends.zip(starts).map(|(end, start)| end..start).filter(|hole| !hole.is_empty()));
        position.faults.gap_samples += holes.iter().map(|hole| hole.len() as u64).sum::<u64>();
        position.sample += samples.len() as u64;
        Ok(holes)
    }
}

fn open_stream(
    path: &Path,
    selection: &Selection,
    earlier: Option<vdif::Survey>,
) -> Result<(Stream, Description)> {
    const FORMATS: &str = "only VDIF and DADA can be read";
    if let Some(rate) = selection.sample_rate {
        ensure!(rate > 0.0 && rate.is_finite(), "`sample_rate` must be positive, not {rate}");
    }
    let (file, mut start) = (SourceFile::new(path)?, Vec::new());
    for range @ &[first, end] in &selection.ruling.leave_out {
        ensure!(
            first < end.min(file.bytes),
            "`leave_out` has {range:?}; give a first byte, below {}, and then the byte after the last",
            file.bytes
        );
    }
    file.open()?.take(160).read_to_end(&mut start)?;
    let is_card = |card: &[u8]| card.is_ascii() && card.get(8) == Some(&b'=') && !card.contains(&b'\n');
    let (stream, description) = match start[..] {
        [] => bail!("it is empty"),
        [0xed, 0xde, 0xad, 0xab, ..] => bail!("it is a Mark 5B recording; {FORMATS}"),
        _ if start.chunks(80).all(is_card) => bail!("it is a GUPPI raw or FITS file; {FORMATS}"),
        _ if dada::starts_header(&start) => {
            ensure!(
                selection.ruling == vdif::Ruling::default(),
                "DADA has no frames, for `leave_out` or `reordered`"
            );
            dada::Stream::open(file, selection).map(|(stream, found)| (Stream::Dada(stream), found))?
        }
        _ => vdif::Stream::open(file, selection, earlier)
            .map(|(stream, found)| (Stream::Vdif(stream), found))?,
    };
    ensure!(description.samples > 0, "it holds no samples");
    if let (Some(stated), Some(given)) = (description.sample_rate, selection.sample_rate) {
        ensure!(
            is_same_rate(stated, given) || is_same_rate(description.complex_rate(), given),
            "it states {stated} samples a second, but `sample_rate` is {given}"
        );
    }
    Ok((
        stream,
        Description { sample_rate: description.sample_rate.or(selection.sample_rate), ..description },
    ))
}

/// Whether two sample rates agree. DADA headers round the sampling interval, often to six digits.
pub fn is_same_rate(one: f64, other: f64) -> bool {
    (one / other - 1.0).abs() < 1e-5
}

/// Checks a choice among the `count` channels or polarizations of a file.
pub(crate) fn check_choice(what: &str, chosen: usize, count: usize) -> Result<()> {
    ensure!(chosen < count, "it has no {what} {chosen}: there are {count}, numbered from 0");
    Ok(())
}
