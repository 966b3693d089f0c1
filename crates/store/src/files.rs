//! Durable operations on local files. They block.

use std::fmt::Display;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::NamedTempFile;
use walkdir::WalkDir;

use crate::error::At;
use crate::{Error, Result};

const OWNER_ONLY: u32 = 0o700;
const STICKY: u32 = 0o1000;
/// Long enough for any disk that works at all.
const PATIENCE: Duration = Duration::from_secs(60);
/// A writer that was only paused for this long gets an error, and tries again.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// Runs blocking work on tokio's pool, and gives up on it if the file system hangs.
pub(crate) async fn off_thread<T: Send + 'static>(
    place: impl Display,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    match tokio::time::timeout(PATIENCE, tokio::task::spawn_blocking(work)).await {
        Ok(joined) => joined.map_err(|error| Error::unavailable(place, error))?,
        Err(_) => Err(Error::unavailable(place, format!("no answer in {PATIENCE:?}"))),
    }
}

/// Makes the names in a directory durable.
pub fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).at(path)
}

/// Whether a file was born after it was last written, as one from `cp -a` is. It is all that tells a copy of what an earlier
/// release made, which noted no time of birth.
pub fn is_copy(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|file| is_copy_by(&file))
}

pub(crate) fn is_copy_by(file: &fs::Metadata) -> bool {
    matches!((file.created(), file.modified()), (Ok(born), Ok(written)) if born > written)
}

/// Copies a file durably, unless its new name is taken. It is staged as an object's put is.
pub(crate) fn copy_once(from: &Path, to: &Path) -> Result<()> {
    let (folder, name) = to.parent().zip(to.file_name()).expect("it is in the store");
    if !to.exists() {
        let draft = format!("{}#{}", name.display(), fastrand::u32(..));
        let mut staged =
            tempfile::Builder::new().prefix(&draft).rand_bytes(0).tempfile_in(folder).at(folder)?;
        std::io::copy(&mut File::open(from).at(from)?, staged.as_file_mut())
            .and_then(|_| staged.as_file().sync_all())
            .at(to)?;
        Staged(staged).create(to)?;
    }
    sync_directory(folder)
}

/// Frees the pages that cache a synced file. It is only advice, so a failure is ignored.
pub(crate) fn forget_cached(path: &Path) {
    _ = File::open(path).map(|file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed));
}

/// Makes a directory and its missing ancestors, durably and for their owner alone. The parent is synced even if the
/// directory exists, since whoever made it may not have got that far.
pub fn make_private_directory(path: &Path) -> Result<()> {
    let Some(parent) = path.parent() else { return Ok(()) };
    if !parent.exists() {
        make_private_directory(parent)?;
    }
    DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(path).at(path)?;
    // On shared machines a parent that can be entered often can't be opened.
    File::open(parent).map_or(Ok(()), |directory| directory.sync_all()).at(parent)
}

/// Closes an empty directory to other users. One that has other uses, or another owner, stays as it is:
/// what the store puts in it is private anyway.
pub(crate) fn claim_if_empty(path: &Path) -> Result<()> {
    let shared = fs::metadata(path).at(path)?.permissions().mode() & STICKY != 0;
    if !shared && fs::read_dir(path).at(path)?.next().is_none() {
        let _ = fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY));
    }
    Ok(())
}

/// A synced file, readable by its owner alone, that has yet to get its name.
pub struct Staged(NamedTempFile);

impl Staged {
    /// Writes the parts, back to back, under a temporary name in `directory`.
    pub fn write(directory: &Path, parts: &[&[u8]]) -> Result<Self> {
        Self::fill(NamedTempFile::new_in(directory).at(directory)?, parts).at(directory)
    }

    /// Like [`Staged::write`], but over a spare file, so that it needs no room on the disk.
    pub(crate) fn write_over(spare: &Path, directory: &Path, parts: &[&[u8]]) -> Result<Self> {
        let take =
            |path: &Path| fs::rename(spare, path).and_then(|()| File::options().write(true).open(path));
        let file = tempfile::Builder::new().make_in(directory, take).at(spare)?;
        if file.as_file().metadata().at(spare)?.nlink() > 1 {
            return Err(Error::refused(spare.display(), "a copy of the store shares it"));
        }
        Self::fill(file, parts).at(directory)
    }

    fn fill(mut file: NamedTempFile, parts: &[&[u8]]) -> std::io::Result<Self> {
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.as_file().set_len(parts.iter().map(|part| part.len() as u64).sum())?;
        file.as_file().sync_all()?;
        Ok(Self(file))
    }

    /// Takes the name if it is free. The caller syncs the directory.
    pub fn create(self, path: &Path) -> Result<bool> {
        match self.0.persist_noclobber(path) {
            Ok(_) => Ok(true),
            Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
            Err(failure) => Err(Error::unavailable(path.display(), failure.error)),
        }
    }

    /// Takes the name from whatever has it, and returns whether it was free. The caller syncs the directory.
    pub fn replace(self, path: &Path) -> Result<bool> {
        match self.0.persist_noclobber(path) {
            Ok(_) => Ok(true),
            Err(taken) => taken.file.persist(path).map(|_| false).map_err(|failure| failure.error).at(path),
        }
    }
}

/// Removes the staging files, and the empty directories, that nobody has touched for a long time.
/// Whatever fails is left for the next sweep. Returns the staging files that stay.
pub(crate) fn sweep(root: &Path, is_staging: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let mut staging = Vec::new();
    for entry in WalkDir::new(root).min_depth(1).contents_first(true).into_iter().flatten() {
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        let directory = entry.file_type().is_dir();
        if !directory && !is_staging(&entry.file_name().to_string_lossy()) {
            continue;
        }
        if age() > Some(ABANDONED_AFTER) {
            let _ = if directory { fs::remove_dir(entry.path()) } else { fs::remove_file(entry.path()) };
        } else if !directory {
            staging.push(entry.into_path());
        }
    }
    staging
}
