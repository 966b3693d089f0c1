//! Direct I/O, whose buffers, offsets and lengths must be whole pages.

use std::fs::{File, OpenOptions};
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{pwritev, retry_on_intr};

pub const PAGE: usize = 4096;

/// Whole pages of memory.
pub struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

impl Buffer {
    pub fn new(length: usize) -> Self {
        let bytes = vec![0; length.next_multiple_of(PAGE) + PAGE];
        Self { start: bytes.as_ptr().addr().wrapping_neg() % PAGE, bytes }
    }

    pub fn pages(&mut self) -> &mut [u8] {
        let length = self.bytes.len() - PAGE;
        &mut self.bytes[self.start..][..length]
    }

    /// Writes each part at its offset, from `start`, which is a page's. Zeros fill the room between them, and the last
    /// page, whose end it returns. Pages that are aligned both in memory and in the file are not copied.
    pub fn write<'a>(
        &mut self,
        file: &File,
        start: u64,
        parts: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> io::Result<u64> {
        let mut gather = Gather { file, at: start, pages: self.pages(), filled: 0, whole: Vec::new() };
        let mut end = start;
        for (offset, part) in parts {
            gather.copy(&[0; PAGE][..(offset - end) as usize])?;
            let is_aligned = (part.as_ptr().addr() | offset as usize).is_multiple_of(PAGE);
            let (whole, rest) = part.split_at(if is_aligned { part.len() / PAGE * PAGE } else { 0 });
            gather.whole.extend((!whole.is_empty()).then_some((gather.filled, whole)));
            gather.copy(rest)?;
            end = offset + part.len() as u64;
        }
        gather.copy(&[0; PAGE][..(end as usize).wrapping_neg() % PAGE])?;
        gather.flush().map(|()| gather.at)
    }
}

/// One call's worth of pages.
struct Gather<'a> {
    file: &'a File,
    at: u64,
    pages: &'a mut [u8],
    filled: usize,
    /// Pages from elsewhere, each run with how much of `pages` goes before it.
    whole: Vec<(usize, &'a [u8])>,
}

impl Gather<'_> {
    fn copy(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(self.pages.len() - self.filled));
            self.pages[self.filled..][..now.len()].copy_from_slice(now);
            (bytes, self.filled) = (later, self.filled + now.len());
            if self.filled == self.pages.len() {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let (mut slices, mut taken) = (Vec::new(), 0);
        for (before, whole) in self.whole.drain(..).chain([(std::mem::take(&mut self.filled), &[][..])]) {
            slices.extend(
                [&self.pages[taken..before], whole].into_iter().filter(|it| !it.is_empty()).map(IoSlice::new),
            );
            taken = before;
        }
        let mut left = &mut slices[..];
        while !left.is_empty() {
            let written = match retry_on_intr(|| pwritev(self.file, left, self.at))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => written,
            };
            IoSlice::advance_slices(&mut left, written);
            self.at += written as u64;
        }
        Ok(())
    }
}

/// A file system without direct I/O works too, at a higher cost.
pub fn bypass_cache(file: File) -> File {
    _ = fcntl_setfl(&file, OFlags::DIRECT);
    file
}

pub fn create(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create_new(true).mode(0o600).open(path).map(bypass_cache)
}

pub fn read(path: &Path, offset: u64, length: usize) -> io::Result<Bytes> {
    let skipped = offset as usize % PAGE;
    let mut buffer = Buffer::new(skipped + length);
    bypass_cache(File::open(path)?).read_exact_at(buffer.pages(), offset - skipped as u64)?;
    let start = buffer.start + skipped;
    Ok(Bytes::from(buffer.bytes).slice(start..start + length))
}
