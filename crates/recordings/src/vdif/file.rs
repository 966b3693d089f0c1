//! A file as a row of frames of one format, whatever their threads and times.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::header::HEADER_BYTES;
use super::{FrameFormat, FrameHeader};
use crate::reader::{BUFFER_BYTES, TRUNCATION_ADVICE};

/// What Mark 5 and Mark 6 recorders write, header and all, in the place of a lost frame.
const FILL_PATTERN: [u8; 8] = [0x44, 0x33, 0x22, 0x11, 0x44, 0x33, 0x22, 0x11];

#[derive(Debug)]
pub(super) struct FrameFile {
    pub path: PathBuf,
    pub format: FrameFormat,
    pub frames: u64,
    pub frame_samples: u64,
}

impl FrameFile {
    /// VDIF has no magic number, so a file counts as VDIF if its first two headers make sense and agree.
    pub fn new(path: &Path, file: &File, allow_truncated: bool) -> Result<Self> {
        const NOT_VDIF: &str = "it is corrupt, or neither VDIF nor DADA";
        let bytes = file.metadata()?.len();
        let mut start = Vec::new();
        file.take(HEADER_BYTES as u64).read_to_end(&mut start)?;
        let (format, frame_samples) = first_format(&start).context("frame 0 at byte 0").context(NOT_VDIF)?;
        let frame_bytes = format.frame_bytes as u64;
        let this = Self { path: path.to_owned(), format, frames: bytes / frame_bytes, frame_samples };
        if this.frames > 1 {
            this.header(file, 1).context(NOT_VDIF)?;
        }
        let rest = bytes % frame_bytes;
        ensure!(
            rest == 0 || allow_truncated,
            "{}: it is truncated after {rest} of its {frame_bytes} bytes; {TRUNCATION_ADVICE}",
            this.place(this.frames)
        );
        Ok(this)
    }

    /// Names a frame in a message.
    pub fn place(&self, index: u64) -> String {
        format!("frame {index} at byte {}", self.offset(index))
    }

    pub fn offset(&self, index: u64) -> u64 {
        index * self.format.frame_bytes as u64
    }

    /// Reads a frame's header, and gives what [`FrameFile::check`] does.
    pub fn header(&self, file: &File, index: u64) -> Result<Option<FrameHeader>> {
        let mut bytes = [0; HEADER_BYTES];
        let bytes = &mut bytes[..HEADER_BYTES.min(self.format.frame_bytes)];
        file.read_exact_at(bytes, self.offset(index)).with_context(|| self.place(index))?;
        self.check(bytes, index)
    }

    /// Parses the header of frame `index`. It is `None` if it only marks the place of a lost frame.
    pub fn check(&self, frame: &[u8], index: u64) -> Result<Option<FrameHeader>> {
        if frame.starts_with(&FILL_PATTERN) {
            return Ok(None);
        }
        let header = FrameHeader::parse(frame).with_context(|| self.place(index))?;
        let (found, expected) = (header.format, self.format);
        ensure!(
            found == expected || header.invalid,
            "{}: it claims {found}, but frame 0 has {expected}",
            self.place(index)
        );
        Ok((found == expected).then_some(header))
    }
}

fn first_format(start: &[u8]) -> Result<(FrameFormat, u64)> {
    let FrameHeader { format, version, .. } = FrameHeader::parse(start)?;
    ensure!(version <= 1, "it claims VDIF version {version}");
    let (samples, bytes) = (format.samples()?, format.frame_bytes);
    ensure!(bytes <= BUFFER_BYTES, "it claims {bytes} bytes; frames of up to {BUFFER_BYTES} can be read");
    Ok((format, samples as u64))
}
