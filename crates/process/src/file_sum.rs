//! Holding a file to the bytes that it had when its job was submitted.

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const PIECE_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: u64 = 64 << 10;
const MOST_KNOWN: usize = 256;
/// ext4, XFS, Btrfs, ZFS, NFS and Lustre. On others, such as tmpfs or an overlay of it, a write through a mapping need not
/// change a stamp.
const STAMPING: [u32; 6] = [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x6969, 0x0bd0_0bd0];

/// The longest step of a file system's times, if they are whole seconds and if they are not.
const TICKS: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(20)];

/// While this stays the same once it [has settled](Stamp::is_settled), a file has been neither written nor replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Stamp {
    inode: i64,
    length: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl From<Metadata> for Stamp {
    fn from(file: Metadata) -> Self {
        let (modified, changed) = ((file.mtime(), file.mtime_nsec()), (file.ctime(), file.ctime_nsec()));
        Self { inode: file.ino() as i64, length: file.len(), modified, changed }
    }
}

impl Stamp {
    /// Whether any write from now on would change it. One within the same tick of the file system's clock would not.
    pub fn is_settled(&self) -> bool {
        self.time_to_settle().is_zero()
    }

    /// At most a tick, even if its time is ahead of this machine's.
    fn time_to_settle(&self) -> Duration {
        let (tick, (seconds, nanoseconds)) = (TICKS[usize::from(self.changed.1 != 0)], self.changed);
        let changed = Duration::new(seconds.max(0) as u64, nanoseconds as u32);
        (changed + tick).saturating_sub(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).min(tick)
    }
}

/// A checksum of all of a file's first bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FileSum {
    length: u64,
    /// A CRC-32 of the CRC-32s of its pieces.
    sum: u32,
    stamp: Stamp,
    /// What its kind's [survey](crate::Declaration::survey) has found in those bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub survey: Option<serde_json::Value>,
    /// The name of a file that is not its process's first, and that no parameter gives. Earlier releases stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

impl FileSum {
    /// The parameter in which a kind is given those of its [`summed_files`](crate::Declaration::summed_files).
    pub const PARAMETER: &str = "file_sums";

    /// Reads them all.
    pub fn of(file: &File, length: u64) -> io::Result<Self> {
        let stamp = Stamp::from(file.metadata()?);
        std::thread::sleep(stamp.time_to_settle());
        Ok(Self { length, sum: sum_of(&all_pieces(file, length)?), stamp, survey: None, name: None })
    }

    /// Starts to check a file, which is read whole unless it has kept its stamp. A copy's times prove nothing.
    pub fn guard(&self, file: &File) -> io::Result<FileGuard> {
        let stamp = file.metadata()?.into();
        let checked = (stamp, 0..if self.stamp == stamp { self.length } else { 0 });
        if !STAMPING.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)) {
            let parts = Some(shared((stamp, self.length, Some(self.sum)), || self.verified_parts(file))?);
            return Ok(FileGuard { sum: self.clone(), pieces: Vec::new(), checked, parts });
        }
        let mut guard = FileGuard { sum: self.clone(), pieces: Vec::new(), checked, parts: None };
        guard.check(file, 0..self.length).map(|()| guard)
    }

    /// What [`FileGuard::parts`] has, unless the file has changed.
    fn verified_parts(&self, file: &File) -> io::Result<Vec<u32>> {
        let parts = pieces_of(file, 0..self.length, BUFFER_BYTES)?;
        let mut left = self.length;
        let piece = |parts: &[u32]| {
            let mut piece = crc32fast::Hasher::new();
            for &part in parts {
                let length = left.min(BUFFER_BYTES);
                piece.combine(&crc32fast::Hasher::new_with_initial_len(part, length));
                left -= length;
            }
            piece.finalize()
        };
        let pieces = Vec::from_iter(parts.chunks((PIECE_BYTES / BUFFER_BYTES) as usize).map(piece));
        if sum_of(&pieces) == self.sum { Ok(parts) } else { changed() }
    }
}

/// Tells whether what has been read from a file is what its [`FileSum`] was made of.
#[derive(Debug)]
pub struct FileGuard {
    sum: FileSum,
    /// Once the file has been read whole. A file that keeps growing need not be read so again.
    pieces: Vec<u32>,
    /// Bytes that are right while the file has this stamp.
    checked: (Stamp, Range<u64>),
    /// If its stamp proves nothing: a CRC-32 of each buffer's worth, with which every read is compared.
    parts: Option<Arc<[u32]>>,
}

fn changed<T>() -> io::Result<T> {
    let why = "it is not the file that the job was submitted with; put that back, or start a new job";
    Err(io::Error::other(why))
}

impl FileGuard {
    /// If not, each check reads its bytes again.
    pub fn trusts_stamp(&self) -> bool {
        self.parts.is_none()
    }

    /// Call it after reading these bytes, and before using them.
    pub fn check(&mut self, file: &File, bytes: Range<u64>) -> io::Result<()> {
        let (stamp, length) = (Stamp::from(file.metadata()?), self.sum.length);
        let (start, end) = (bytes.start, bytes.end.min(length));
        if let Some(parts) = self.parts.as_ref().filter(|_| start < end) {
            let first = start / BUFFER_BYTES;
            let span = first * BUFFER_BYTES..end.next_multiple_of(BUFFER_BYTES).min(length);
            let is_same = parts[first as usize..].starts_with(&pieces_of(file, span, BUFFER_BYTES)?);
            return if is_same { Ok(()) } else { changed() };
        }
        if start >= end
            || stamp == self.checked.0 && self.checked.1.start <= start && end <= self.checked.1.end
        {
            return Ok(());
        }
        let first = start / PIECE_BYTES;
        let span = match self.pieces.is_empty() {
            true => 0..length,
            false => first * PIECE_BYTES..end.next_multiple_of(PIECE_BYTES).min(length),
        };
        let is_settled = stamp.is_settled();
        let found = match span == (0..length) {
            true if is_settled => shared((stamp, length, None), || all_pieces(file, length))?.to_vec(),
            true => all_pieces(file, length)?,
            false => pieces_of(file, span.clone(), PIECE_BYTES)?,
        };
        if self.pieces.is_empty() && sum_of(&found) == self.sum.sum {
            self.pieces = found;
        } else if self.pieces.is_empty() || !self.pieces[first as usize..].starts_with(&found) {
            return changed();
        }
        self.checked = (stamp, if is_settled { span } else { 0..0 });
        Ok(())
    }
}

/// A file, how much of it is summed, and the sum with which that has been compared.
type Summed = (Stamp, u64, Option<u32>);

/// Many of a worker's processes may read one file. The first sums it, while the others wait.
fn shared(key: Summed, sum: impl FnOnce() -> io::Result<Vec<u32>>) -> io::Result<Arc<[u32]>> {
    type Known = HashMap<Summed, Arc<Mutex<Arc<[u32]>>>>;
    static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(Mutex::default);
    let entry = {
        let mut known = KNOWN.lock().expect("no holder panics");
        if known.len() >= MOST_KNOWN {
            known.clear();
        }
        known.entry(key).or_default().clone()
    };
    let mut pieces = entry.lock().expect("no holder panics");
    if pieces.is_empty() {
        *pieces = sum()?.into();
    }
    Ok(pieces.clone())
}

/// From now on the stamp is trusted, but a write through a mapping changes it only if its page was clean.
fn all_pieces(file: &File, length: u64) -> io::Result<Vec<u32>> {
    // Some file systems cannot sync.
    _ = file.sync_data();
    pieces_of(file, 0..length, PIECE_BYTES)
}

fn pieces_of(file: &File, bytes: Range<u64>, piece_bytes: u64) -> io::Result<Vec<u32>> {
    if file.metadata()?.len() < bytes.end {
        return changed();
    }
    let mut buffer = vec![0; BUFFER_BYTES as usize];
    let piece = |start: u64| {
        let (mut crc, end) = (crc32fast::Hasher::new(), bytes.end.min(start + piece_bytes));
        for offset in (start..end).step_by(BUFFER_BYTES as usize) {
            let part = &mut buffer[..BUFFER_BYTES.min(end - offset) as usize];
            file.read_exact_at(part, offset)?;
            crc.update(part);
        }
        Ok(crc.finalize())
    };
    bytes.clone().step_by(piece_bytes as usize).map(piece).collect()
}

fn sum_of(pieces: &[u32]) -> u32 {
    crc32fast::hash(&Vec::from_iter(pieces.iter().flat_map(|piece| piece.to_le_bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: u64 = 3 * PIECE_BYTES + 5;

    fn summed() -> (File, FileSum) {
        let file = tempfile::tempfile().unwrap();
        file.set_len(LENGTH).unwrap();
        let sum = FileSum::of(&file, LENGTH).unwrap();
        // A file's times are coarse.
        std::thread::sleep(std::time::Duration::from_millis(20));
        (file, sum)
    }

    #[test]
    fn any_changed_byte_is_found_even_if_the_time_is_put_back() {
        for at in [0, PIECE_BYTES + 100_001, LENGTH - 1] {
            let (file, sum) = summed();
            let (mut guard, time) = (sum.guard(&file).unwrap(), file.metadata().unwrap().modified().unwrap());
            file.write_all_at(&[1], at).unwrap();
            file.set_modified(time).unwrap();
            assert!(guard.check(&file, at..at + 1).is_err() && sum.guard(&file).is_err());
        }
    }

    #[test]
    fn a_stamp_is_trusted_only_once_its_tick_is_over() {
        let file = tempfile::tempfile().unwrap();
        assert!(FileSum::of(&file, 0).unwrap().stamp.is_settled());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let changed_at = |changed| Stamp { changed, ..file.metadata().unwrap().into() };
        assert!(changed_at((now - 2, 0)).is_settled() && changed_at((now - 2, 1)).is_settled());
        assert_eq!([0, 1].map(|part| changed_at((now + 3600, part)).time_to_settle()), TICKS);
    }

    #[test]
    fn a_file_that_has_grown_is_good_until_its_old_bytes_change() {
        let (file, sum) = summed();
        file.write_all_at(&[1], LENGTH).unwrap();
        let mut guard = sum.guard(&file).unwrap();
        file.write_all_at(&[1], LENGTH + 1).unwrap();
        file.write_all_at(&[1], 2 * PIECE_BYTES).unwrap();
        guard.check(&file, 5..2 * PIECE_BYTES).unwrap();
        guard.check(&file, 3 * PIECE_BYTES..LENGTH + 2).unwrap();
        assert!(guard.check(&file, 2 * PIECE_BYTES - 1..2 * PIECE_BYTES + 1).is_err());
    }
}
