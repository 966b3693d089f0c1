//! Room on a directory's disk for the few records by which a user empties it when it is full.
//!
//! A record is written over one of these files. Deleting one would only give its room to the job that fills the disk.

use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::Result;
use crate::files::{self, Staged};

const LARGE_FILES: usize = 4;
const LARGE_BYTES: usize = 128 << 10;
const SMALL_FILES: usize = 12;
const SMALL_BYTES: usize = 4 << 10;
/// Of the small ones: enough to cancel a job and to remove it.
const LAST_FILES: usize = 2;

/// How much of a log's reserve a record may use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Share {
    /// It leads to no room.
    None,
    /// It may lead to none, as when freed output shares its objects.
    Most,
    /// It is a step towards removing a job.
    AllButOne,
    /// It removes a job, whose folder then [gives back](Reserve::refill_from) the last file.
    All,
}

pub struct Reserve(pub PathBuf);

impl Reserve {
    /// With their sizes, the smallest first.
    fn files(&self, share: Share) -> impl Iterator<Item = (PathBuf, usize)> {
        let spared = match share {
            Share::None => usize::MAX,
            Share::Most => LAST_FILES,
            Share::AllButOne => 1,
            Share::All => 0,
        };
        let size = |number| if number < LARGE_FILES { LARGE_BYTES } else { SMALL_BYTES };
        let numbers = (0..LARGE_FILES + SMALL_FILES).rev().skip(spared);
        numbers.map(move |number| (self.0.join(number.to_string()), size(number)))
    }

    /// Makes the files that are missing.
    pub fn refill(&self, staging: &Path) -> Result<()> {
        for (file, size) in self.files(Share::All).filter(|(file, _)| !file.exists()) {
            let staged = Staged::write(staging, &[&noise(size)])?;
            files::make_private_directory(&self.0)?;
            staged.create(&file)?;
        }
        Ok(())
    }

    /// If the last file is missing, makes it of one in a folder that is about to be deleted. No other writer can take
    /// that room first, so there is always enough for the next removal.
    pub fn refill_from(&self, folder: &Path, staging: &Path) -> Option<()> {
        let (last, size) = self.files(Share::All).next().filter(|(last, _)| !last.exists())?;
        let spares = WalkDir::new(folder).follow_root_links(false).into_iter().flatten();
        let mut spares = spares.filter(|entry| entry.file_type().is_file());
        let staged =
            spares.find_map(|spare| Staged::write_over(spare.path(), staging, &[&noise(size)]).ok())?;
        staged.create(&last).ok().map(drop)
    }

    pub fn write(&self, share: Share, staging: &Path, parts: &[&[u8]]) -> Option<Staged> {
        let length = parts.iter().map(|part| part.len()).sum::<usize>();
        // A longer record than any file may still find the rest of its room.
        let fits = |(_, size): &(PathBuf, usize)| {
            length.min(LARGE_BYTES) <= *size && length <= LARGE_FILES * LARGE_BYTES
        };
        self.files(share).filter(fits).find_map(|(file, _)| Staged::write_over(&file, staging, parts).ok())
    }
}

/// A file system that compresses would keep no room for zeros.
fn noise(size: usize) -> Vec<u8> {
    let mut noise = vec![0; size];
    fastrand::fill(&mut noise);
    noise
}
