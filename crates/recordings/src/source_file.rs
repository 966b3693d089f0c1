//! A file that is opened again for each read, and must still be the same.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// The checksum covers this many evenly spread places, the start and the end among them.
const PLACES: u64 = 5;
const PLACE_BYTES: u64 = 8192;

#[derive(Debug)]
pub(crate) struct SourceFile {
    pub path: PathBuf,
    pub bytes: u64,
    /// Of the length and some of the contents, so that copies on different machines agree.
    pub checksum: u32,
    stamp: Stamp,
}

/// While this stays the same, so does the checksum.
type Stamp = (u64, u64, i64, i64);

/// Tells a file from others, and from what it was before a change.
pub(crate) type Identity = (PathBuf, Stamp, u32);

impl SourceFile {
    pub fn new(path: &Path) -> Result<Self> {
        let (file, stamp) = open(path)?;
        Ok(Self { path: path.to_owned(), bytes: stamp.0, checksum: checksum(&file, stamp.0)?, stamp })
    }

    pub fn identity(&self) -> Identity {
        (self.path.clone(), self.stamp, self.checksum)
    }

    pub fn open(&self) -> Result<File> {
        let (file, stamp) = open(&self.path)?;
        ensure!(
            stamp == self.stamp || checksum(&file, stamp.0)? == self.checksum,
            "it has been changed or replaced since it was opened"
        );
        Ok(file)
    }
}

fn open(path: &Path) -> Result<(File, Stamp)> {
    // Asked before opening, which would wait for ever on a pipe.
    ensure!(path.metadata()?.is_file(), "it is not a regular file");
    let file = File::open(path)?;
    let found = file.metadata()?;
    Ok((file, (found.len(), found.ino(), found.ctime(), found.ctime_nsec())))
}

fn checksum(file: &File, bytes: u64) -> Result<u32> {
    let (mut sum, mut part) = (crc32fast::Hasher::new(), vec![0; bytes.min(PLACE_BYTES) as usize]);
    sum.update(&bytes.to_le_bytes());
    let last = bytes - part.len() as u64;
    for offset in (0..PLACES).map(|place| last * place / (PLACES - 1)) {
        file.read_exact_at(&mut part, offset)?;
        sum.update(&part);
    }
    Ok(sum.finalize())
}
