//! A file as frames of one format, whatever their threads and times, with anything at all between them.

use std::fs::File;

use anyhow::{Context, Result, ensure};

use super::header::HEADER_BYTES;
use super::packet::VTP_BYTES;
use super::{FrameFormat, FrameHeader};
use crate::reader::{BUFFER_BYTES, RUN_BYTES};

/// What Mark 5 and Mark 6 recorders write, header and all, in the place of a lost frame.
const FILL_PATTERN: [u8; 4] = [0x44, 0x33, 0x22, 0x11];

/// Where a header has its length.
const LENGTH_AT: usize = 8;

/// How much is read at once in a search for a header.
const SEARCH_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
pub(super) struct Frame {
    pub offset: u64,
    pub header: FrameHeader,
}

impl Frame {
    pub fn end(&self) -> u64 {
        self.offset + self.header.format.frame_bytes as u64
    }
}

/// A buffer over some of a file.
struct Window<'a> {
    file: &'a File,
    file_bytes: u64,
    /// The least that it reads at once.
    run_bytes: usize,
    offset: u64,
    buffer: Vec<u8>,
}

impl<'a> Window<'a> {
    fn new(file: &'a File, file_bytes: u64, run_bytes: usize) -> Self {
        Self { file, file_bytes, run_bytes, offset: 0, buffer: Vec::new() }
    }

    /// Gives fewer at the end of the file.
    fn bytes(&mut self, offset: u64, count: usize) -> Result<&[u8]> {
        let left = self.file_bytes.saturating_sub(offset) as usize;
        let count = count.min(left);
        if offset < self.offset || offset + count as u64 > self.offset + self.buffer.len() as u64 {
            let length = count.max(self.run_bytes).min(left);
            if length > self.buffer.capacity() {
                self.buffer = vec![0; length];
            }
            self.buffer.resize(length, 0);
            self.offset = offset;
            crate::reads::read(self.file, &mut self.buffer, offset)
                .with_context(|| format!("byte {offset}"))?;
        }
        Ok(&self.buffer[(offset - self.offset) as usize..][..count])
    }

    fn header(&mut self, offset: u64) -> Result<Option<FrameHeader>> {
        Ok(FrameHeader::parse(self.bytes(offset, HEADER_BYTES)?).ok())
    }
}

/// Finds frames.
pub(super) struct Frames<'a> {
    window: Window<'a>,
    pub format: FrameFormat,
}

impl<'a> Frames<'a> {
    /// For reading on through frames and their samples.
    pub fn in_runs(file: &'a File, file_bytes: u64, format: FrameFormat) -> Self {
        let run_bytes =
            (RUN_BYTES / format.frame_bytes).max(1) * format.frame_bytes + VTP_BYTES + HEADER_BYTES;
        Self { window: Window::new(file, file_bytes, run_bytes), format }
    }

    /// Another for the same file, for looking at headers.
    pub fn headers(&self) -> Self {
        let run_bytes = if self.format.frame_bytes < 2048 { SEARCH_BYTES } else { VTP_BYTES + HEADER_BYTES };
        Self { window: Window::new(self.window.file, self.file_bytes(), run_bytes), format: self.format }
    }

    pub fn file_bytes(&self) -> u64 {
        self.window.file_bytes
    }

    pub fn contents(&mut self, frame: &Frame) -> Result<&[u8]> {
        self.window.bytes(frame.offset, self.format.frame_bytes)
    }

    pub fn are_equal(&mut self, one: &Frame, other: &Frame) -> Result<bool> {
        let contents = self.contents(one)?.to_vec();
        Ok(self.contents(other)? == contents)
    }

    pub fn is_filled(&mut self, offset: u64) -> Result<bool> {
        Ok(memchr::memmem::find(self.window.bytes(offset, 11)?, &FILL_PATTERN.repeat(2)).is_some())
    }

    /// Whether a frame ends in the fill pattern, or in any word that goes on repeating over the next header's place.
    pub fn ends_in_filler(&mut self, frame: &Frame) -> Result<bool> {
        let around = self.window.bytes(frame.end() - 4, 12)?;
        Ok(around.len() == 12 && around[..8] == around[4..] || self.is_filled(frame.end() - 11)?)
    }

    /// Evenly spread places, which fall on frames if the file has no junk, and in step with no pattern.
    pub fn places(&self, count: u64) -> impl Iterator<Item = u64> + use<> {
        let frame_bytes = self.format.frame_bytes as u64;
        let total = self.file_bytes() / frame_bytes;
        let count = count.min(total);
        (0..count).map(move |index| {
            let (low, high) = (total * index / count, total * (index + 1) / count);
            (low + (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % (high - low)) * frame_bytes
        })
    }

    /// The first whole frame that starts in `from..until`.
    pub fn next(&mut self, mut from: u64, until: u64) -> Result<Option<Frame>> {
        while let Some(frame) = self.find_header(from, until)? {
            let end = frame.end();
            if end >= self.file_bytes() {
                return Ok((end == self.file_bytes()).then_some(frame));
            }
            if self.window.run_bytes > SEARCH_BYTES {
                // Looking at the next header must not push the samples out of the buffer.
                self.window.bytes(frame.offset, self.format.frame_bytes + VTP_BYTES + HEADER_BYTES)?;
            }
            if self.adjoining(end)?.is_some() {
                return Ok(Some(frame));
            }
            // A frame that was cut short has the next one's header among its samples.
            let Some(within) = self.find_header(frame.offset + 1, end)? else { return Ok(Some(frame)) };
            from = within.offset;
        }
        Ok(None)
    }

    /// The first frame that starts in `from..until` and that `choose` makes something of.
    pub fn first<T>(
        &mut self,
        mut from: u64,
        until: u64,
        mut choose: impl FnMut(&Frame) -> Option<T>,
    ) -> Result<Option<T>> {
        while let Some(frame) = self.next(from, until)? {
            if let Some(chosen) = choose(&frame) {
                return Ok(Some(chosen));
            }
            from = frame.end();
        }
        Ok(None)
    }

    /// What `choose` makes of all the frames that start in `from..until`.
    pub fn all<T>(
        &mut self,
        from: u64,
        until: u64,
        mut choose: impl FnMut(&Frame) -> Option<T>,
    ) -> Result<Vec<T>> {
        let mut all = Vec::new();
        self.first(from, until, |frame| {
            all.extend(choose(frame));
            None::<()>
        })?;
        Ok(all)
    }

    /// The frame that the end of the file cuts, if there is one.
    pub fn cut_frame(&mut self) -> Result<Option<Frame>> {
        self.find_header((self.file_bytes() + 1).saturating_sub(self.format.frame_bytes as u64), u64::MAX)
    }

    fn header_at(&mut self, offset: u64) -> Result<Option<Frame>> {
        let header = self.window.header(offset)?.filter(|header| header.format == self.format);
        Ok(header.map(|header| Frame { offset, header }))
    }

    /// Some recorders keep each packet's sequence number.
    fn adjoining(&mut self, offset: u64) -> Result<Option<Frame>> {
        self.header_at(offset)?
            .map_or_else(|| self.header_at(offset + VTP_BYTES as u64), |frame| Ok(Some(frame)))
    }

    fn find_header(&mut self, mut from: u64, until: u64) -> Result<Option<Frame>> {
        if let Some(frame) = self.adjoining(from)? {
            return Ok((frame.offset < until).then_some(frame));
        }
        let length = &(self.format.frame_bytes as u32 / 8).to_le_bytes()[..3];
        while from < until.min(self.file_bytes()) {
            let count = (until - from).min(SEARCH_BYTES as u64) as usize;
            let bytes = self.window.bytes(from, count + HEADER_BYTES)?;
            let is_header =
                |&at: &usize| FrameHeader::parse(&bytes[at..]).is_ok_and(|it| it.format == self.format);
            let lengths = bytes.get(LENGTH_AT..).unwrap_or_default();
            let mut places = memchr::memmem::find_iter(lengths, length).take_while(|&at| at < count);
            if let Some(at) = places.find(is_header) {
                return self.header_at(from + at as u64);
            }
            from += count as u64;
        }
        Ok(None)
    }
}

/// VDIF has no magic number, so a file counts as VDIF if two neighbouring headers make sense and agree. Any
/// part may be junk, so several are asked.
pub(super) fn find_format(file: &File, file_bytes: u64) -> Result<FrameFormat> {
    let mut window = Window::new(file, file_bytes, SEARCH_BYTES);
    let mut found: Vec<FrameFormat> = Vec::new();
    for from in (0..4).map(|quarter| file_bytes / 4 * quarter) {
        let mut again = None;
        if let Some(&format) = found.last() {
            let mut frames = Frames::in_runs(file, file_bytes, format).headers();
            again = frames.find_header(from, from + 4 * format.frame_bytes as u64)?.map(|_| format);
        }
        found.extend(if again.is_some() { again } else { format_after(&mut window, from)? });
    }
    if let Some(format) = commonest(&found) {
        return Ok(format);
    }
    let only_frame = FrameHeader::parse(window.bytes(0, HEADER_BYTES)?).and_then(|header| {
        check_sense(&header)?;
        let format = header.format;
        ensure!(file_bytes < 2 * format.frame_bytes as u64, "it claims {format}, and no other frame agrees");
        Ok(format)
    });
    only_frame.context("frame 0 at byte 0").context("it is corrupt, or neither VDIF nor DADA")
}

fn format_after(window: &mut Window, from: u64) -> Result<Option<FrameFormat>> {
    for offset in from..window.file_bytes.min(from + BUFFER_BYTES as u64) {
        let Some(header) = window.header(offset)?.filter(could_be_frame) else { continue };
        let (format, length) = (header.format, header.format.frame_bytes as u64);
        let mut frames = Frames::in_runs(window.file, window.file_bytes, format).headers();
        for distance in [length, 2 * length] {
            // Bytes that repeat would give the very same header, or one within its own samples.
            if frames.adjoining(offset + distance)?.is_some_and(|next| next.header != header)
                && frames.find_header(offset + 1, offset + length)?.is_none()
            {
                return Ok(Some(format));
            }
        }
    }
    Ok(None)
}

/// It is asked of every byte of junk, so most are turned away before a message is made.
fn could_be_frame(header: &FrameHeader) -> bool {
    (HEADER_BYTES / 2..=BUFFER_BYTES).contains(&header.format.frame_bytes) && check_sense(header).is_ok()
}

fn check_sense(&FrameHeader { format, version, .. }: &FrameHeader) -> Result<()> {
    ensure!(version <= 1, "it claims VDIF version {version}");
    format.samples()?;
    let bytes = format.frame_bytes;
    ensure!(bytes <= BUFFER_BYTES, "it claims {bytes} bytes; frames of up to {BUFFER_BYTES} can be read");
    Ok(())
}

/// The first of the values that come most often.
pub(super) fn commonest<T: Copy + PartialEq>(values: &[T]) -> Option<T> {
    values.iter().rev().copied().max_by_key(|value| values.iter().filter(|&other| other == value).count())
}
