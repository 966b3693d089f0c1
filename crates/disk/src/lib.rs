//! A worker's own disk: labelled entries, appended in synced batches to segment files that are freed whole.
//!
//! Writes and reads bypass the page cache, where a byte would cost ten times as much. Every call blocks.
//!
//! ```
//! let directory = tempfile::tempdir()?;
//! let disk = kahn_disk::Disk::open(directory.path(), "cluster", None, |_, _| {})?;
//! let places = disk.append(&[kahn_disk::Entry { label: b"label".into(), bytes: "bytes".into(), checksum: None }])?;
//! assert_eq!(disk.read(places[0])?, "bytes");
//! # anyhow::Ok(())
//! ```

#![forbid(unsafe_code)]

mod direct;
mod identity;
pub mod scratch;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use bytes::Bytes;

use self::direct::Buffer;
pub use self::identity::{check_store, note_map, note_store, noted_map, release_if_unused, remove};
use self::segment::{Segment, Usage};

/// What is left to others on the file system.
const SPARED_BYTES: u64 = 256 << 20;
const SEGMENTS_PER_DISK: u64 = 32;
const SEGMENT_BYTES: (u64, u64) = (1 << 20, 256 << 20);
const WRITE_BYTES: usize = 2 << 20;
const EXTENSION: &str = "segment";

/// What is appended.
pub struct Entry {
    /// What it is found by, after a restart.
    pub label: Vec<u8>,
    /// Long ones that start on a page of memory go to the disk without being copied.
    pub bytes: Bytes,
    /// Their CRC-32, if the caller has it already.
    pub checksum: Option<u32>,
}

/// Where an entry's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The file.
    pub segment: u32,
    /// Where they begin there.
    pub offset: u32,
    /// How many there are.
    pub length: u32,
}

struct Files {
    usage: BTreeMap<u32, Usage>,
    /// The one that is being filled, and its end. A file is never added to after a failure or a restart.
    open: Option<(u32, File, u64)>,
    next: u32,
    buffer: Buffer,
    /// What others may take of its size, and what they have taken of the file system for that.
    lent: (u64, u64),
    /// The most that they have had room for since the disk was opened.
    most_room: u64,
}

/// A directory that one process has to itself.
pub struct Disk {
    path: PathBuf,
    /// Locked.
    directory: File,
    id: u64,
    size: Option<u64>,
    capacity: AtomicU64,
    files: Mutex<Files>,
}

impl Disk {
    /// Opens a directory that is new, empty, or a disk of this cluster, and passes on each entry that it has, oldest
    /// first. Its files may take `size` bytes, which by default is four fifths of the most that they have had room for.
    pub fn open(
        path: &Path,
        cluster: &str,
        size: Option<u64>,
        mut found: impl FnMut(&[u8], Place),
    ) -> Result<Self> {
        let (directory, id) = identity::claim(path, cluster)?;
        let mut usage = BTreeMap::new();
        for entry in path.read_dir()? {
            let name = entry?.file_name();
            let number =
                name.to_str().and_then(|name| name.strip_suffix(EXTENSION)?.strip_suffix('.')?.parse().ok());
            usage.extend(number.map(|number: u32| (number, Usage::default())));
        }
        let next = usage.keys().last().map_or(0, |last| last + 1);
        let files =
            Files { usage, open: None, next, buffer: Buffer::new(WRITE_BYTES), lent: (0, 0), most_room: 0 }
                .into();
        let disk = Self { path: path.into(), directory, id, size, capacity: 0.into(), files };
        let mut files = disk.files.lock().expect("no holder panics");
        for (&number, usage) in &mut files.usage {
            let segment = disk.segment(number);
            *usage = segment
                .scan(&mut found)
                .with_context(|| format!("cannot read {}", segment.path.display()))?;
        }
        disk.measure(&mut files)?;
        drop(files);
        Ok(disk)
    }

    /// Drawn at random when the directory was first used.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// How many bytes of entries it can have in all. It shrinks if others fill the file system.
    pub fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    /// Its directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Lowers its capacity by `lent` bytes, of which [scratch](scratch) files have `used`. Returns its size before that.
    pub fn lend(&self, lent: u64, used: u64) -> Result<u64> {
        let files = &mut *self.files.lock().expect("no holder panics");
        files.lent = (lent, used);
        self.measure(files)
    }

    /// Appends labels with their bytes, and returns once they are durable. After an error, or a crash meanwhile,
    /// any of them may be found later, but none is found damaged.
    pub fn append(&self, entries: &[Entry]) -> Result<Vec<Place>> {
        let files = &mut *self.files.lock().expect("no holder panics");
        let longest = (self.size(files) / SEGMENTS_PER_DISK).clamp(SEGMENT_BYTES.0, SEGMENT_BYTES.1);
        let (number, file, start) = match files.open.take().filter(|(.., end)| *end < longest) {
            Some(open) => open,
            None => {
                let file = direct::create(&self.segment(files.next).path)?;
                files.next += 1;
                self.directory.sync_all()?;
                (files.next - 1, file, 0)
            }
        };
        let (places, end) =
            self.segment(number).append(&file, start, entries, &mut files.buffer).inspect_err(|_| {
                // On a full file system every try would otherwise leave a file behind.
                _ = if start == 0 { fs::remove_file(self.segment(number).path) } else { file.set_len(start) };
            })?;
        let usage = files.usage.entry(number).or_default();
        usage.entry_bytes += places.iter().map(|place| u64::from(place.length)).sum::<u64>();
        (usage.file_bytes, files.open) = (end, Some((number, file, end)));
        self.measure(files)?;
        Ok(places)
    }

    /// An entry's bytes, unchecked.
    pub fn read(&self, Place { segment, offset, length }: Place) -> Result<Bytes> {
        Ok(direct::read(&self.segment(segment).path, offset.into(), length as usize)?)
    }

    /// Has the next entries begin a new segment.
    pub fn close_segment(&self) {
        self.files.lock().expect("no holder panics").open = None;
    }

    /// Deletes a segment.
    pub fn free(&self, segment: u32) -> Result<()> {
        let files = &mut *self.files.lock().expect("no holder panics");
        files.open.take_if(|(number, ..)| *number == segment);
        files.usage.remove(&segment);
        fs::remove_file(self.segment(segment).path)?;
        self.measure(files).map(drop)
    }

    fn segment(&self, number: u32) -> Segment {
        Segment { path: self.path.join(format!("{number:010}.{EXTENSION}")), disk: self.id, number }
    }

    fn size(&self, files: &Files) -> u64 {
        self.size.unwrap_or(files.most_room / 5 * 4)
    }

    /// Sets the capacity. Returns the most that its files and scratch files can take together.
    fn measure(&self, files: &mut Files) -> Result<u64> {
        let system = rustix::fs::fstatvfs(&self.directory)?;
        let used: u64 = files.usage.values().map(|usage| usage.file_bytes).sum();
        let room = used + system.f_bavail * system.f_frsize;
        // Scratch files may have been freed since they were counted, so they are left out here.
        files.most_room = files.most_room.max(room.saturating_sub(SPARED_BYTES));
        let most = self.size(files).min((room + files.lent.1).saturating_sub(SPARED_BYTES));
        let overhead = files.usage.values().map(|usage| usage.file_bytes - usage.entry_bytes).sum::<u64>()
            + files.lent.0;
        self.capacity.store(most.saturating_sub(overhead), Relaxed);
        Ok(most)
    }
}
