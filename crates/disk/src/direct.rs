//! Direct I/O, whose buffers, offsets and lengths must be whole pages.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};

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

    fn pages(&mut self) -> &mut [u8] {
        let length = self.bytes.len() - PAGE;
        &mut self.bytes[self.start..][..length]
    }

    /// Writes the parts back to back from a page's start, fills the last page with zeros, and returns its end.
    pub fn write<'a>(
        &mut self,
        file: &File,
        mut at: u64,
        parts: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<u64> {
        let (pages, mut filled) = (self.pages(), 0);
        for mut part in parts {
            while !part.is_empty() {
                let (now, later) = part.split_at(part.len().min(pages.len() - filled));
                pages[filled..][..now.len()].copy_from_slice(now);
                (part, filled) = (later, filled + now.len());
                if filled == pages.len() {
                    file.write_all_at(pages, at)?;
                    (at, filled) = (at + filled as u64, 0);
                }
            }
        }
        let last = &mut pages[..filled.next_multiple_of(PAGE)];
        last[filled..].fill(0);
        file.write_all_at(last, at)?;
        Ok(at + last.len() as u64)
    }
}

/// A file system without direct I/O works too, at a higher cost.
fn bypass_cache(file: File) -> File {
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
