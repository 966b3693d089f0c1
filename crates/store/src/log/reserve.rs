//! Room on a directory's disk for the few records by which a user empties it when it is full.
//!
//! A record is written over one of these files. Deleting one would only give its room to the job that fills the disk.

use std::path::{Path, PathBuf};

use crate::Result;
use crate::files::{self, Staged};

const FILES: usize = 4;
const FILE_BYTES: usize = 128 << 10;

pub struct Reserve(pub PathBuf);

impl Reserve {
    fn files(&self) -> impl Iterator<Item = PathBuf> {
        (0..FILES).map(|number| self.0.join(number.to_string()))
    }

    /// Makes the files that are missing.
    pub fn refill(&self, staging: &Path) -> Result<()> {
        for file in self.files().filter(|file| !file.exists()) {
            // A file system that compresses would keep no room for zeros.
            let mut noise = vec![0; FILE_BYTES];
            fastrand::fill(&mut noise);
            let staged = Staged::write(staging, &[&noise])?;
            files::make_private_directory(&self.0)?;
            staged.create(&file)?;
        }
        Ok(())
    }

    pub fn write(&self, staging: &Path, parts: &[&[u8]]) -> Option<Staged> {
        let fits = parts.iter().map(|part| part.len()).sum::<usize>() <= FILES * FILE_BYTES;
        self.files().filter(|_| fits).find_map(|file| Staged::write_over(&file, staging, parts).ok())
    }
}
