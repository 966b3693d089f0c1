//! One channel of one polarization, across the files of an observation.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};

use super::header::{Header, Layout};
use super::sequels::later_files;
use crate::packing::Packing;
use crate::reader::{LONGEST_GAP_SECONDS, RUN_BYTES, check_choice, instant};
use crate::source_file::SourceFile;
use crate::{Description, SAMPLE_RATE, Sample, Selection};

/// The most headers in a stream: a night of files of three seconds.
const MOST_SEGMENTS: usize = 16_384;

/// Headers of one sequence start with the same bytes.
const OPENING_BYTES: usize = 16;

/// How far the next header is searched for, if `FILE_SIZE` does not tell where it is at the latest.
const MOST_SEARCHED: u64 = 64 << 20;

/// The samples that follow one header.
#[derive(Debug)]
struct Segment {
    file: Arc<SourceFile>,
    file_offset: u64,
    first_sample: u64,
    samples: u64,
}

impl Segment {
    fn end(&self) -> u64 {
        self.first_sample + self.samples
    }
}

#[derive(Debug)]
pub(crate) struct Stream {
    first: Header,
    opening: [u8; OPENING_BYTES],
    packing: Packing,
    stream: usize,
    /// Both their starts and their ends rise.
    segments: Vec<Segment>,
    truncation: Option<String>,
}

impl Stream {
    pub fn open(file: SourceFile, selection: &Selection) -> Result<(Self, Description)> {
        let first = Header::read(&file.open()?, 0, selection.ignore_start).context("the header at byte 0")?;
        let layout @ Layout { complex, channels, polarizations, polarization_fastest, sign_flip, .. } =
            first.layout;
        let unrounded_rate = layout.unrounded_rate;
        let sample_rate =
            unrounded_rate.filter(|&rate| selection.sample_rate == Some(rate)).or(layout.sample_rate);
        let (sequels, mut checksum) =
            (later_files(&file.path, first.observation_offset, selection)?, file.checksum);
        let &Selection { thread, channel, polarization, .. } = selection;
        ensure!(thread.is_none(), "DADA has no `thread`; choose a `polarization` or a `channel`");
        check_choice("channel", channel, channels)?;
        check_choice("polarization", polarization, polarizations)?;
        let mut opening = [0; OPENING_BYTES];
        file.open()?.read_exact_at(&mut opening, 0)?;
        let mut this = Self {
            first,
            opening,
            packing: Packing { bits: 8, complex, streams: channels * polarizations, sign_flip },
            stream: if polarization_fastest {
                channel * polarizations + polarization
            } else {
                polarization * channels + channel
            },
            segments: Vec::new(),
            truncation: None,
        };
        let mut files = vec![(file.path.clone(), file.bytes)];
        this.add_file(file, selection)?;
        for path in sequels {
            let added = SourceFile::new(&path).and_then(|file| {
                checksum = checksum.rotate_left(1) ^ file.checksum;
                files.push((path.clone(), file.bytes));
                this.add_file(file, selection)
            });
            added.with_context(|| format!("its sequel {}", path.display()))?;
        }
        let samples = this.segments.last().map_or(0, Segment::end);
        let earlier = this.first.observation_offset / this.step_bytes();
        let tuning = this.first.tuning.clone().unwrap_or_default();
        let description = Description {
            samples,
            sample_rate,
            unrounded_rate,
            complex,
            bits: 8,
            start: tuning
                .start
                .and_then(|start| instant(start, earlier, sample_rate.or(selection.sample_rate), complex)),
            centre_frequency: tuning.centre_of(channel, &layout),
            sideband: tuning.sideband(),
            maker: None,
            station: None,
            objection: this.first.tuning.clone().err(),
            truncation: this.truncation.take(),
            checksum,
            files,
        };
        Ok((this, description))
    }

    fn step_bytes(&self) -> u64 {
        self.packing.step_bits() as u64 / 8
    }

    /// A file has more than one header if those of a sequence were joined.
    fn add_file(&mut self, source: SourceFile, selection: &Selection) -> Result<()> {
        let (file, source) = (source.open()?, Arc::new(source));
        let mut offset = 0;
        loop {
            let left = source.bytes - offset;
            if left < self.first.header_bytes && Header::read(&file, offset, true).is_err() {
                let path = source.path.display();
                self.truncation =
                    Some(format!("the header at byte {offset} of {path} is truncated after {left} bytes"));
                return Ok(());
            }
            offset = self
                .add_segment(&source, &file, offset, selection)
                .with_context(|| format!("the header at byte {offset}"))?;
            if offset >= source.bytes {
                return Ok(());
            }
        }
    }

    /// Gives the offset at which the segment ends.
    fn add_segment(
        &mut self,
        source: &Arc<SourceFile>,
        file: &File,
        offset: u64,
        selection: &Selection,
    ) -> Result<u64> {
        ensure!(self.segments.len() < MOST_SEGMENTS, "it follows {MOST_SEGMENTS} others, which is too many");
        let header = Header::read(file, offset, selection.ignore_start)?;
        let (layout, expected) = (header.layout, self.first.layout);
        ensure!(layout == expected, "it has {layout:?}, but the first has {expected:?}");
        ensure!(header.tuning == self.first.tuning, "its FREQ, BW or UTC_START is not that of the first");
        let file_offset = offset + header.header_bytes;
        let mut bytes = file.metadata()?.len().saturating_sub(file_offset);
        let stated = header.stated_bytes;
        let mut sizes =
            stated.into_iter().flat_map(|stated| [stated, stated.saturating_sub(header.header_bytes)]);
        let whole =
            sizes.find(|&size| size == bytes || size < bytes && self.has_header_at(file, file_offset + size));
        if let Some(whole) = whole {
            bytes = whole;
        } else {
            let reach = stated.filter(|&stated| stated < bytes).unwrap_or(0).max(MOST_SEARCHED).min(bytes);
            bytes = self
                .find_header(file, file_offset..file_offset + reach)?
                .map_or(bytes, |at| at - file_offset);
            if let Some(stated) = stated.filter(|&stated| bytes < stated || selection.pinned_files == 0) {
                ensure!(
                    bytes < stated,
                    "FILE_SIZE is {stated}, but {bytes} bytes follow. If they are all samples, correct FILE_SIZE; \
                     if not, cut off the rest"
                );
                self.truncation =
                    Some(format!("FILE_SIZE is {stated}, but the samples are truncated after {bytes} bytes"));
            }
        }
        let step = self.step_bytes();
        if bytes % step != 0 {
            self.truncation =
                Some(format!("{bytes} bytes of samples are truncated within a time step of {step}"));
        }
        let first_sample = self.place(header.observation_offset)?;
        let segment = Segment { file: source.clone(), file_offset, first_sample, samples: bytes / step };
        if self.segments.last().is_none_or(|last| segment.end() > last.end()) {
            self.segments.push(segment);
        }
        Ok(file_offset + bytes)
    }

    /// Whether the bytes at `offset` repeat the first header's opening, as far as the file goes.
    fn has_header_at(&self, file: &File, offset: u64) -> bool {
        let mut start = [0; OPENING_BYTES];
        file.read_at(&mut start, offset).is_ok_and(|count| start[..count] == self.opening[..count])
    }

    /// The first header that starts among these bytes.
    fn find_header(&self, file: &File, within: Range<u64>) -> Result<Option<u64>> {
        let (mut buffer, length) = (vec![0; RUN_BYTES + OPENING_BYTES - 1], file.metadata()?.len());
        for offset in within.step_by(RUN_BYTES) {
            let count = (length - offset).min(buffer.len() as u64) as usize;
            file.read_exact_at(&mut buffer[..count], offset)?;
            if let found @ Some(_) = self.header_in(file, &buffer[..count], offset) {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The first header that starts in bytes that were read from `offset`.
    fn header_in(&self, file: &File, bytes: &[u8], offset: u64) -> Option<u64> {
        let mut places = memchr::memmem::find_iter(bytes, &self.opening).map(|at| offset + at as u64);
        places.find(|&at| Header::read(file, at, true).is_ok())
    }

    /// The sample at which the next segment starts.
    fn place(&self, observation_offset: u64) -> Result<u64> {
        let Some(last) = self.segments.last() else { return Ok(0) };
        let bytes = observation_offset.saturating_sub(self.first.observation_offset);
        let sample = bytes / self.step_bytes();
        ensure!(
            sample > last.first_sample,
            "OBS_OFFSET {observation_offset} is no later than the one before"
        );
        ensure!(
            bytes.is_multiple_of(self.step_bytes()),
            "OBS_OFFSET {observation_offset} lies within a time step"
        );
        let rate = self.first.layout.sample_rate.unwrap_or(SAMPLE_RATE.into());
        ensure!(
            sample < 1 << 62 && sample.saturating_sub(last.end()) as f64 / rate <= LONGEST_GAP_SECONDS.into(),
            "OBS_OFFSET {observation_offset} leaves a gap of more than {LONGEST_GAP_SECONDS} s"
        );
        Ok(sample)
    }

    /// Unpacks the segments that overlap `samples`, and gives the parts that they filled. Where two hold the same
    /// time, the later one counts.
    pub fn read(&self, from: u64, samples: &mut [Sample]) -> Result<Vec<Range<usize>>> {
        let mut filled = Vec::new();
        let (to, step) = (from + samples.len() as u64, self.step_bytes() as usize);
        let run_samples = (RUN_BYTES / step).max(1);
        let mut buffer = vec![0; run_samples * step + OPENING_BYTES - 1];
        let unread = &self.segments[self.segments.partition_point(|segment| segment.end() <= from)..];
        for segment in unread.iter().take_while(|segment| segment.first_sample < to) {
            let file = segment.file.open().with_context(|| segment.file.path.display().to_string())?;
            let (low, high) = (segment.first_sample.max(from), segment.end().min(to));
            filled.push((low - from) as usize..(high - from) as usize);
            let mut offset = segment.file_offset + (low - segment.first_sample) * step as u64;
            for part in samples[(low - from) as usize..(high - from) as usize].chunks_mut(run_samples) {
                let (length, left) =
                    (part.len() * step, segment.file_offset + segment.samples * step as u64 - offset);
                let run = &mut buffer[..left.min((length + OPENING_BYTES - 1) as u64) as usize];
                let path = segment.file.path.display();
                crate::reads::read(&file, run, offset).with_context(|| format!("byte {offset} of {path}"))?;
                if let Some(at) = self.header_in(&file, run, offset) {
                    bail!(
                        "{path} has a header at byte {at}, where no FILE_SIZE puts one; play its parts as separate files"
                    );
                }
                self.packing.unpack(&run[..length], self.stream, 0, part);
                offset += length as u64;
            }
        }
        Ok(filled)
    }
}
