//! A spool's directory. Every call blocks.
//!
//! | path | holds |
//! | --- | --- |
//! | `spool` | the format, the cluster and the spool's id |
//! | `folders/FOLDER/OBJECT` | an object's bytes, and then their CRC-32 |
//! | `staging/` | objects that are being written |

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_store::files::{Staged, make_private_directory, sync_directory};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode, utf8_percent_encode};

use super::protocol::Room;
use crate::Refused;

const FORMAT: &str = "kahn spool 1";
/// What is left to others on the file system.
const RESERVE_BYTES: u64 = 256 << 20;
const INTAKE_OVER: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Usage {
    bytes: u64,
    arrivals: VecDeque<(Instant, u64)>,
}

pub struct Disk {
    pub id: u64,
    folders: PathBuf,
    staging: PathBuf,
    size: u64,
    usage: Mutex<Usage>,
    /// Locked, so that no other process serves the directory.
    root: File,
}

impl Disk {
    pub fn open(path: &Path, cluster: &str, size: u64) -> Result<Self> {
        let (folders, staging, label) = (path.join("folders"), path.join("staging"), path.join("spool"));
        make_private_directory(path)?;
        let root = File::open(path)?;
        root.try_lock().map_err(|error| Refused(format!("another process may be serving it: {error}")))?;
        let prefix = format!("{FORMAT} of cluster {cluster} with id ");
        if !label.try_exists()? {
            // Files in it would be taken for garbage.
            let is_ours = |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b".tmp");
            let is_lost_and_found = |entry: &fs::DirEntry| entry.file_name() == "lost+found";
            let is_empty =
                path.read_dir()?.flatten().all(|entry| is_lost_and_found(&entry) || is_ours(entry));
            ensure!(is_empty, Refused("it is neither empty nor a spool".into()));
            publish(path, &label, &[format!("{prefix}{}\n", crate::unique()).as_bytes()])?;
        }
        let id = fs::read_to_string(&label)?.strip_prefix(&prefix).and_then(|id| id.trim_end().parse().ok());
        let id =
            id.ok_or_else(|| Refused("it is the spool of another cluster, or of a newer kahn".into()))?;
        absent_is_none(fs::remove_dir_all(&staging))?;
        [&folders, &staging].into_iter().try_for_each(|directory| make_private_directory(directory))?;
        let disk = Self { id, folders, staging, size, usage: Mutex::default(), root };
        for folder in disk.folders()? {
            for object in disk.objects(&folder)? {
                disk.usage().bytes += disk.path(&folder, &object).metadata()?.len();
            }
        }
        Ok(disk)
    }

    fn usage(&self) -> MutexGuard<'_, Usage> {
        let mut usage = self.usage.lock().expect("no holder panics");
        while usage.arrivals.pop_front_if(|(time, _)| time.elapsed() > INTAKE_OVER).is_some() {}
        usage
    }

    fn directory(&self, folder: &str) -> PathBuf {
        self.folders.join(file_name(folder))
    }

    fn path(&self, folder: &str, object: &str) -> PathBuf {
        self.directory(folder).join(file_name(object))
    }

    pub fn room(&self) -> Result<Room> {
        let system = rustix::fs::fstatvfs(&self.root)?;
        let available = (system.f_bavail * system.f_frsize).saturating_sub(RESERVE_BYTES);
        let usage = self.usage();
        let intake: u64 = usage.arrivals.iter().map(|(_, bytes)| bytes).sum();
        Ok(Room {
            used_bytes: usage.bytes,
            free_bytes: available.min(self.size.saturating_sub(usage.bytes)),
            bytes_per_second: intake as f64 / INTAKE_OVER.as_secs_f64(),
        })
    }

    /// Returns once the object would survive a power cut.
    pub fn put(&self, folder: &str, object: &str, bytes: &[u8]) -> Result<()> {
        let checksum = crc32fast::hash(bytes).to_le_bytes();
        let length = (bytes.len() + checksum.len()) as u64;
        ensure!(length <= self.room()?.free_bytes, "it is full");
        make_private_directory(&self.directory(folder))?;
        if publish(&self.staging, &self.path(folder, object), &[bytes, &checksum])? {
            let mut usage = self.usage();
            usage.bytes += length;
            usage.arrivals.push_back((Instant::now(), length));
        }
        Ok(())
    }

    /// Some bytes of an object, for the caller to check.
    pub fn get(&self, folder: &str, object: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let Some(file) = absent_is_none(File::open(self.path(folder, object)))? else { return Ok(None) };
        ensure!(range.start <= range.end && range.end <= file.metadata()?.len(), "its copy is too short");
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        Ok(Some(bytes.into()))
    }

    /// A whole object, unless it is missing or damaged.
    pub fn load(&self, folder: &str, object: &str) -> Result<Option<Bytes>> {
        let file = Bytes::from(absent_is_none(fs::read(self.path(folder, object)))?.unwrap_or_default());
        let intact =
            file.split_last_chunk().filter(|(bytes, sum)| crc32fast::hash(bytes).to_le_bytes() == **sum);
        Ok(intact.map(|(bytes, _)| file.slice_ref(bytes)))
    }

    /// How long ago an object came, if it is here.
    pub fn age(&self, folder: &str, object: &str) -> Option<Duration> {
        // If the clock has been set back, it is taken for old.
        Some(self.path(folder, object).metadata().ok()?.modified().ok()?.elapsed().unwrap_or(Duration::MAX))
    }

    pub fn folders(&self) -> Result<Vec<String>> {
        Ok(names(&self.folders)?)
    }

    /// Sorted.
    pub fn objects(&self, folder: &str) -> Result<Vec<String>> {
        Ok(absent_is_none(names(&self.directory(folder)))?.unwrap_or_default())
    }

    pub fn delete(&self, folder: &str, objects: &[String]) -> Result<()> {
        for path in objects.iter().map(|object| self.path(folder, object)) {
            let deleted = path.metadata().and_then(|file| fs::remove_file(&path).map(|()| file.len()));
            let length = absent_is_none(deleted)?.unwrap_or(0);
            let mut usage = self.usage();
            usage.bytes = usage.bytes.saturating_sub(length);
        }
        Ok(())
    }

    pub fn delete_folder(&self, folder: &str) -> Result<()> {
        self.delete(folder, &self.objects(folder)?)?;
        Ok(fs::remove_dir_all(self.directory(folder))?)
    }
}

/// Does work on a disk without holding up the runtime.
pub async fn blocking<T: Send + 'static>(
    disk: &Arc<Disk>,
    work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
) -> Result<T> {
    let disk = disk.clone();
    tokio::task::spawn_blocking(move || work(&disk)).await?
}

fn file_name(name: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-');
    utf8_percent_encode(name, ESCAPED).to_string()
}

fn names(directory: &Path) -> io::Result<Vec<String>> {
    let name =
        |entry: fs::DirEntry| percent_decode(entry.file_name().as_encoded_bytes()).decode_utf8_lossy().into();
    let mut names: Vec<String> =
        directory.read_dir()?.map(|entry| entry.map(name)).collect::<Result<_, _>>()?;
    names.sort_unstable();
    Ok(names)
}

fn absent_is_none<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Durably makes a file that only its owner can read, whole or not at all. Returns false if it replaced one.
fn publish(staging: &Path, path: &Path, parts: &[&[u8]]) -> Result<bool> {
    let is_new = Staged::write(staging, parts)?.replace(path)?;
    sync_directory(path.parent().context("a spool's file has a directory")?)?;
    Ok(is_new)
}
