//! Bytes that are needed only by this process, and read only once.
//!
//! They lie in files that have no names, so a crash leaves nothing to clear away. Nothing is synced.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustix::fs::{FallocateFlags, fallocate};

use crate::direct::{self, Buffer, PAGE};

/// A file has its length from the start, since writes that extend one cannot overlap. It is closed once all of it has
/// been dropped, which frees it even where the file system cannot free a part.
const FILE_BYTES: u64 = 1 << 30;
/// Freeing waits for every read and write of its file, so it is done for this much at once, or a sixteenth of what is needed.
const FREED_AT_ONCE: u64 = 64 << 20;
const BUFFER_BYTES: usize = 1 << 20;

/// A series of such files in one directory.
pub struct Scratch {
    directory: PathBuf,
    /// The one that is being filled, and its end.
    open: Mutex<Option<(Arc<File>, u64)>>,
    /// The bytes that are needed, and the scraps that are not.
    spent: Mutex<(u64, Vec<Scrap>)>,
}

/// Some bytes in one of them.
pub struct Scrap {
    file: Arc<File>,
    offset: u64,
    length: u64,
    checksum: u32,
}

/// The memory through which one thread writes and reads.
pub struct Bounce(Buffer);

impl Default for Bounce {
    fn default() -> Self {
        Self(Buffer::new(BUFFER_BYTES))
    }
}

impl Scratch {
    /// It makes no file until the first write.
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), open: Mutex::default(), spent: Mutex::default() }
    }

    /// Writes some parts, back to back.
    pub fn write(&self, parts: &[&[u8]], bounce: &mut Bounce) -> io::Result<Scrap> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        let (file, offset) = self.allot(length.next_multiple_of(PAGE as u64))?;
        let (mut end, mut checksum) = (offset, crc32fast::Hasher::new());
        let placed = parts.iter().map(|&part| {
            checksum.update(part);
            end += part.len() as u64;
            (end - part.len() as u64, part)
        });
        let written = bounce.0.write(&file, offset, placed);
        let scrap = Scrap { file, offset, length, checksum: checksum.finalize() };
        self.spent.lock().expect("no holder panics").0 += length;
        match written {
            Ok(_) => Ok(scrap),
            Err(error) => {
                self.free(scrap);
                Err(error)
            }
        }
    }

    /// Gives a scrap's room back to the file system, soon.
    pub fn free(&self, scrap: Scrap) {
        let mut due = {
            let (needed, spent) = &mut *self.spent.lock().expect("no holder panics");
            *needed -= scrap.length;
            spent.push(scrap);
            let is_due =
                spent.iter().map(|scrap| scrap.length).sum::<u64>() >= FREED_AT_ONCE.min(*needed / 16);
            if is_due { std::mem::take(spent) } else { return }
        };
        due.sort_by_key(|scrap| (Arc::as_ptr(&scrap.file), scrap.offset));
        for row in due.chunk_by(|one, next| Arc::ptr_eq(&one.file, &next.file) && one.end() == next.offset) {
            let (first, flags) = (&row[0], FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
            _ = fallocate(&*first.file, flags, first.offset, row[row.len() - 1].end() - first.offset);
        }
    }

    fn allot(&self, length: u64) -> io::Result<(Arc<File>, u64)> {
        let open = &mut *self.open.lock().expect("no writer panics");
        let (file, offset) = match open.take().filter(|(_, end)| end + length <= FILE_BYTES) {
            Some(open) => open,
            None => {
                let file = direct::bypass_cache(tempfile::tempfile_in(&self.directory)?);
                file.set_len(FILE_BYTES)?;
                (file.into(), 0)
            }
        };
        *open = Some((file.clone(), offset + length));
        Ok((file, offset))
    }
}

impl Scrap {
    /// Has `decode` read all of the bytes, and then checks them. It must cope with damaged ones.
    pub fn read<T>(
        &self,
        bounce: &mut Bounce,
        decode: impl FnOnce(&mut Reader) -> io::Result<T>,
    ) -> io::Result<T> {
        let (pages, checksum) = (bounce.0.pages(), crc32fast::Hasher::new());
        let mut reader = Reader { scrap: self, pages, unread: 0..0, fetched: 0, checksum };
        let value = decode(&mut reader)?;
        if reader.fetched < self.length || reader.checksum.finalize() != self.checksum {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "it gave back other bytes than it was given",
            ));
        }
        Ok(value)
    }

    /// How many bytes it has.
    pub fn length(&self) -> u64 {
        self.length
    }

    fn end(&self) -> u64 {
        self.offset + self.length.next_multiple_of(PAGE as u64)
    }
}

/// A [`Scrap`]'s bytes, in order.
pub struct Reader<'a> {
    scrap: &'a Scrap,
    pages: &'a mut [u8],
    unread: std::ops::Range<usize>,
    fetched: u64,
    checksum: crc32fast::Hasher,
}

impl io::BufRead for Reader<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread.is_empty() {
            let length = (self.scrap.length - self.fetched).min(self.pages.len() as u64) as usize;
            let pages = &mut self.pages[..length.next_multiple_of(PAGE)];
            self.scrap.file.read_exact_at(pages, self.scrap.offset + self.fetched)?;
            self.checksum.update(&pages[..length]);
            (self.unread, self.fetched) = (0..length, self.fetched + length as u64);
        }
        Ok(&self.pages[self.unread.clone()])
    }

    fn consume(&mut self, amount: usize) {
        self.unread.start += amount;
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let count = io::BufRead::fill_buf(self)?.read(bytes)?;
        self.unread.start += count;
        Ok(count)
    }
}
