//! The directory that an export writes to.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::Access;

use crate::bad_input;

/// The file by which an archive of freed output is known, so that no other export writes over it.
pub(crate) const LABEL: &str = "kahn-export.json";
const PARTIAL_PREFIX: &str = ".kahn-partial-";
const LOCK: &str = "lock";
/// A file system commits syncs that wait together as one.
const SYNCS_AT_ONCE: usize = 16;

/// What finished files must survive.
#[derive(Clone, Copy, Debug)]
pub enum Durability {
    /// A power cut, since they are the only copy once their job is removed.
    Synced,
    /// Only the end of this process.
    Scratch,
}

impl Durability {
    pub(crate) fn ensure(self, paths: &[PathBuf]) -> Result<()> {
        let Self::Synced = self else { return Ok(()) };
        let sync = |path: &PathBuf| {
            File::open(path).and_then(|file| file.sync_all()).with_context(|| path.display().to_string())
        };
        std::thread::scope(|scope| {
            let shares = paths.chunks(paths.len() / SYNCS_AT_ONCE + 1);
            let threads: Vec<_> =
                shares.map(|paths| scope.spawn(|| paths.iter().try_for_each(sync))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a sync doesn't panic"))
        })
    }

    /// For the names in a directory, and those that lead to it. An earlier export may have made any of them.
    pub(crate) fn ensure_directory(self, directory: &Path) -> Result<()> {
        let directory = directory.canonicalize().with_context(|| directory.display().to_string())?;
        let is_writable =
            |path: &&Path| rustix::fs::access(*path, Access::READ_OK | Access::WRITE_OK).is_ok();
        self.ensure(&Vec::from_iter(directory.ancestors().take_while(is_writable).map(Path::to_owned)))
    }
}

pub(crate) fn refusal(directory: &Path, why: impl std::fmt::Display) -> anyhow::Error {
    bad_input(format!("{}: {why:#}", directory.display()))
}

/// Locks a directory, where its file system can.
pub(crate) fn lock(directory: &Path, how: fn(&File) -> Result<(), TryLockError>) -> Result<File> {
    let file = File::open(directory).map_err(|error| refusal(directory, error))?;
    match how(&file) {
        Err(TryLockError::WouldBlock) => Err(refusal(directory, "another export is writing there")),
        _ => Ok(file),
    }
}

/// A folder for one export's unfinished files, so that it neither looks whole before it is, nor spoils another. It is
/// locked while its export lives, and then deleted.
pub struct PartialFolder {
    directory: PathBuf,
    path: PathBuf,
    _lock: File,
}

impl PartialFolder {
    /// Makes the directory too, if need be.
    pub fn create(directory: &Path) -> Result<Self> {
        let create = || {
            fs::create_dir_all(directory)?;
            Self::remove_abandoned(directory);
            let path = directory.join(format!("{PARTIAL_PREFIX}{:016x}", fastrand::u64(..)));
            fs::create_dir(&path)?;
            let lock = File::create(path.join(LOCK))?;
            // It is empty until it is locked. On a file system without locks it stays so, and is never cleared away.
            if lock.try_lock().is_ok() {
                lock.set_len(1)?;
            }
            io::Result::Ok(Self { directory: directory.into(), path, _lock: lock })
        };
        create().map_err(|error| refusal(directory, error))
    }

    /// Clears away the folders of exports that were killed.
    fn remove_abandoned(directory: &Path) {
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(PARTIAL_PREFIX)
                && let Ok(lock) = File::options().write(true).open(entry.path().join(LOCK))
                && lock.metadata().is_ok_and(|lock| lock.len() > 0)
                && lock.try_lock().is_ok()
            {
                fs::remove_dir_all(entry.path()).ok();
            }
        }
    }

    /// Where to write the file that is to have this name.
    pub fn file(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// As [`PartialFolder::file`], unless the directory has a file of that name.
    pub fn new_file(&self, name: &str) -> Result<PathBuf> {
        match self.directory.join(name).symlink_metadata() {
            Ok(_) => Err(refusal(&self.directory, format!("{name} exists already"))),
            Err(_) => Ok(self.file(name)),
        }
    }

    /// Syncs the files and moves them to the directory, where they replace none.
    pub fn finish_new(self, files: &[PathBuf]) -> Result<()> {
        Durability::Synced.ensure(files)?;
        for file in files {
            let whole = self.whole(file);
            let moved = tempfile::TempPath::try_from_path(file)?.persist_noclobber(&whole);
            moved.map_err(|failure| refusal(&whole, failure.error))?;
        }
        Durability::Synced.ensure_directory(&self.directory)
    }

    /// Moves the files to the directory, where they replace those of an earlier export.
    pub(crate) fn finish(self, files: &[PathBuf], durability: Durability) -> Result<()> {
        durability.ensure(files)?;
        let _lock = lock(&self.directory, File::try_lock_shared)?;
        refuse_archive(&self.directory)?;
        for file in files {
            let whole = self.whole(file);
            fs::rename(file, &whole).with_context(|| whole.display().to_string())?;
        }
        durability.ensure_directory(&self.directory)
    }

    fn whole(&self, file: &Path) -> PathBuf {
        self.directory.join(file.file_name().expect("it was given a name"))
    }
}

impl Drop for PartialFolder {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.path).ok();
    }
}

pub(crate) fn refuse_archive(directory: &Path) -> Result<()> {
    let why =
        "it holds output that was freed, and may be its only copy; add --free, or use another directory";
    match directory.join(LABEL).try_exists().map_err(|error| refusal(directory, error))? {
        true => Err(refusal(directory, why)),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_killed_export_left_is_cleared_away() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let left = directory.path().join(format!("{PARTIAL_PREFIX}0"));
        fs::create_dir(&left)?;
        fs::write(left.join(LOCK), [0])?;
        PartialFolder::create(directory.path())?.finish(&[], Durability::Scratch)?;
        assert_eq!(fs::read_dir(&directory)?.count(), 0);
        Ok(())
    }
}
