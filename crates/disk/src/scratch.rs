//! Bytes that are needed only by this process, and read only once.
//!
//! They lie in files that have no names, so a crash leaves nothing to clear away. Nothing is synced.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Resource, getrlimit};

use crate::SPARED_BYTES;
use crate::direct::{self, Buffer, PAGE};

/// A file has its length from the start, since writes that extend one cannot overlap. It is closed once all of it has
/// been dropped, which frees it even where the file system cannot free a part.
const FILE_BYTES: u64 = 1 << 30;
/// Freeing waits for every read and write of its file, so it is done for this much at once, or a sixteenth of what is needed.
const FREED_AT_ONCE: u64 = 64 << 20;
const BUFFER_BYTES: usize = 1 << 20;

/// The directory of a worker's files, and the room that they have there.
///
/// Workers that share a file system each see all of its free space, so that is looked at for every write.
pub struct Space {
    directory: PathBuf,
    most: AtomicU64,
    taken: AtomicU64,
    largest_refused: AtomicU64,
}

/// The error of a write that a [`Space`] had no room for.
#[derive(Debug)]
pub struct NoRoom;

impl std::fmt::Display for NoRoom {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it is full")
    }
}

impl std::error::Error for NoRoom {}

impl Space {
    /// It has no room yet.
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, most: 0.into(), taken: 0.into(), largest_refused: 0.into() }
    }

    /// Lets the files take this much in all. Returns how much of it can be counted on, since a write is refused whole.
    pub fn allow(&self, most: u64) -> u64 {
        self.most.store(most, SeqCst);
        most.saturating_sub(self.largest_refused.load(SeqCst))
    }

    /// What the files take of the file system.
    pub fn taken(&self) -> u64 {
        self.taken.load(SeqCst)
    }

    /// A number that is the same for all processes of this machine whose spaces are on this file system, and how much
    /// more they may take of it together.
    pub fn file_system(&self) -> io::Result<(u64, u64)> {
        let (system, mut id) = (rustix::fs::statvfs(&self.directory)?, DefaultHasher::new());
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id")?;
        (boot, self.directory.metadata()?.dev()).hash(&mut id);
        Ok((id.finish(), (system.f_bavail * system.f_frsize).saturating_sub(SPARED_BYTES)))
    }

    /// Refuses a write of this length if, with so much of it still to come, too little would be left.
    fn check(&self, file: &File, length: u64, to_come: u64) -> io::Result<()> {
        let system = rustix::fs::fstatvfs(file)?;
        if self.taken() <= self.most.load(SeqCst)
            && system.f_bavail * system.f_frsize >= SPARED_BYTES + to_come
        {
            return Ok(());
        }
        self.largest_refused.fetch_max(length, SeqCst);
        Err(io::Error::other(NoRoom))
    }
}

/// A file, and what it takes of its space.
struct Counted {
    file: File,
    space: Arc<Space>,
    taken: AtomicU64,
}

impl Counted {
    fn count(&self, added: u64, freed: u64) {
        self.taken.fetch_add(added.wrapping_sub(freed), SeqCst);
        self.space.taken.fetch_add(added.wrapping_sub(freed), SeqCst);
    }

    fn free(&self, bytes: std::ops::Range<u64>) {
        let (length, flags) =
            (bytes.end - bytes.start, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
        if fallocate(&self.file, flags, bytes.start, length).is_ok() {
            self.count(0, length);
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.count(0, self.taken.load(SeqCst));
    }
}

/// A series of such files in one space.
pub struct Scratch {
    space: Arc<Space>,
    /// The one that is being filled, and its end.
    open: Mutex<Option<(Arc<Counted>, u64)>>,
    /// The bytes that are needed, and the scraps that are not.
    spent: Mutex<(u64, Vec<Scrap>)>,
}

/// Some bytes in one of them.
pub struct Scrap {
    file: Arc<Counted>,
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
    pub fn new(space: Arc<Space>) -> Self {
        Self { space, open: Mutex::default(), spent: Mutex::default() }
    }

    /// Writes some parts, back to back.
    pub fn write(&self, parts: &[&[u8]], bounce: &mut Bounce) -> io::Result<Scrap> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        let pages = length.next_multiple_of(PAGE as u64);
        let (file, offset) = self.allot(pages)?;
        file.count(pages, 0);
        self.space.check(&file.file, pages, pages).inspect_err(|_| file.count(0, pages))?;
        let (mut end, mut checksum) = (offset, crc32fast::Hasher::new());
        let placed = parts.iter().map(|&part| {
            checksum.update(part);
            end += part.len() as u64;
            (end - part.len() as u64, part)
        });
        // Others may have passed the first check at the same time.
        let written =
            bounce.0.write(&file.file, offset, placed).and_then(|_| self.space.check(&file.file, pages, 0));
        written.inspect_err(|_| file.free(offset..offset + pages))?;
        self.spent.lock().expect("no holder panics").0 += length;
        Ok(Scrap { file, offset, length, checksum: checksum.finalize() })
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
            row[0].file.free(row[0].offset..row[row.len() - 1].end());
        }
    }

    fn allot(&self, length: u64) -> io::Result<(Arc<Counted>, u64)> {
        let open = &mut *self.open.lock().expect("no writer panics");
        // The kernel would answer a longer file with a signal that kills.
        let longest = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        if length > longest {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let (file, offset) = match open.take().filter(|(_, end)| end + length <= FILE_BYTES.min(longest)) {
            Some(open) => open,
            None => {
                let file = direct::bypass_cache(tempfile::tempfile_in(&self.space.directory)?);
                file.set_len(FILE_BYTES.min(longest))?;
                (Counted { file, space: self.space.clone(), taken: 0.into() }.into(), 0)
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
            self.scrap.file.file.read_exact_at(pages, self.scrap.offset + self.fetched)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_held_to_their_space_in_whole_pages() {
        let (directory, bounce, page) = (tempfile::tempdir().unwrap(), &mut Bounce::default(), PAGE as u64);
        let space = Arc::new(Space::new(directory.path().into()));
        let scratch = Scratch::new(space.clone());
        space.allow(3 * page);
        let mut scraps = Vec::from_iter((0..3).map(|_| scratch.write(&[b"short"], bounce).unwrap()));
        let refusal = scratch.write(&[b"short"], bounce).err().unwrap();
        assert!(refusal.get_ref().unwrap().is::<NoRoom>());
        assert_eq!((space.taken(), space.allow(3 * page)), (3 * page, 2 * page));

        scratch.free(scraps.pop().unwrap());
        scraps.push(scratch.write(&[b"short"], bounce).unwrap());
        drop((scratch, scraps));
        assert_eq!(space.taken(), 0);
    }

    #[test]
    fn no_write_takes_what_is_left_to_others_whatever_is_allowed() {
        let (file, space) = (tempfile::tempfile().unwrap(), Space::new(PathBuf::new()));
        let system = rustix::fs::fstatvfs(&file).unwrap();
        let nearly_all = system.f_blocks * system.f_frsize - SPARED_BYTES / 2;
        space.allow(u64::MAX);
        assert!(space.check(&file, 1, 1).is_ok() && space.check(&file, nearly_all, nearly_all).is_err());
    }
}
