//! Writing sinks' bytes to files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kahn_network::{ProcessId, check_name};
use kahn_protocol::ledger::Job;

use crate::{Client, Cursor, Damage, Selection, bad_input};

/// Small appends are gathered, since a file is open only while it is written.
const BUFFER_BYTES: usize = 32 << 10;
/// Very many files share this much.
const ALL_BUFFER_BYTES: usize = 64 << 20;
/// A file system commits syncs that wait together as one.
const SYNCS_AT_ONCE: usize = 16;

/// A file `NAME.bin` for each of any number of sinks. Until [`SinkFiles::finish`] they are in a folder
/// of their own, so an export neither looks whole before it is, nor spoils another.
pub struct SinkFiles {
    /// The directory, and those above it up to the first that was there before.
    directories: Vec<PathBuf>,
    files: BTreeMap<ProcessId, SinkFile>,
    /// Kept for its removal.
    _folder: PartialFolder,
}

/// The folder of one export's unfinished files. It is locked while its export lives, and then deleted.
struct PartialFolder {
    path: PathBuf,
    _lock: File,
}

impl PartialFolder {
    const PREFIX: &str = ".kahn-partial-";
    const LOCK: &str = "lock";

    fn create(directory: &Path) -> io::Result<Self> {
        let path = directory.join(format!("{}{:016x}", Self::PREFIX, fastrand::u64(..)));
        fs::create_dir(&path)?;
        let lock = File::create(path.join(Self::LOCK))?;
        // It is empty until it is locked. On a file system without locks it stays so, and is never cleared away.
        if lock.try_lock().is_ok() {
            lock.set_len(1)?;
        }
        Ok(Self { path, _lock: lock })
    }

    /// Clears away the folders of exports that were killed.
    fn remove_abandoned(directory: &Path) {
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(Self::PREFIX)
                && let Ok(lock) = File::options().write(true).open(entry.path().join(Self::LOCK))
                && lock.metadata().is_ok_and(|lock| lock.len() > 0)
                && lock.try_lock().is_ok()
            {
                fs::remove_dir_all(entry.path()).ok();
            }
        }
    }
}

impl Drop for PartialFolder {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.path).ok();
    }
}

struct SinkFile {
    partial: PathBuf,
    buffer: Vec<u8>,
}

impl SinkFile {
    fn write_after_buffer(&mut self, bytes: &[u8]) -> Result<()> {
        let buffer = std::mem::take(&mut self.buffer);
        let file = File::options().append(true).open(&self.partial);
        file.and_then(|mut file| file.write_all(&buffer).and_then(|()| file.write_all(bytes)))
            .with_context(|| self.partial.display().to_string())
    }
}

impl SinkFiles {
    /// Makes the directory if need be, and an empty file for each sink.
    pub fn create<'a>(
        directory: &Path,
        sinks: impl IntoIterator<Item = (ProcessId, &'a str)>,
    ) -> Result<Self> {
        let refused = |error| bad_input(format!("{}: {error}", directory.display()));
        if directory.join(crate::freeing::LABEL).exists() {
            return Err(bad_input(format!(
                "{} holds output that was freed, and may be its only copy; add --free, or use another directory",
                directory.display()
            )));
        }
        let absolute = std::path::absolute(directory).map_err(refused)?;
        let missing = absolute.ancestors().take_while(|path| !path.exists()).count();
        let directories = absolute.ancestors().take(missing + 1).map(Path::to_owned).collect();
        fs::create_dir_all(directory).map_err(refused)?;
        PartialFolder::remove_abandoned(directory);
        let folder = PartialFolder::create(directory).with_context(|| directory.display().to_string())?;
        let create = |(id, name)| {
            check_name(name).map_err(anyhow::Error::msg)?;
            let partial = folder.path.join(format!("{name}.bin"));
            File::create(&partial).with_context(|| partial.display().to_string())?;
            Ok((id, SinkFile { partial, buffer: Vec::new() }))
        };
        let files = sinks.into_iter().map(create).collect::<Result<_>>()?;
        Ok(Self { directories, files, _folder: folder })
    }

    /// Adds bytes to a sink's file.
    pub fn append(&mut self, sink: ProcessId, bytes: &[u8]) -> Result<()> {
        let most = BUFFER_BYTES.min(ALL_BUFFER_BYTES / self.files.len().max(1));
        let file = self.files.get_mut(&sink).context("no file was made for the sink")?;
        if file.buffer.len() + bytes.len() > most {
            return file.write_after_buffer(bytes);
        }
        // Growing step by step would leave the allocator a copy of every size.
        file.buffer.reserve_exact(most - file.buffer.len());
        file.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Gives the files their names.
    pub fn finish(mut self, durability: Durability) -> Result<()> {
        self.files.values_mut().try_for_each(|file| file.write_after_buffer(&[]))?;
        let partials: Vec<_> = self.files.into_values().map(|file| file.partial).collect();
        durability.ensure(&partials)?;
        for partial in partials {
            let whole = self.directories[0].join(partial.file_name().expect("it was given a name"));
            fs::rename(partial, &whole).with_context(|| whole.display().to_string())?;
        }
        durability.ensure(&self.directories)
    }
}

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
}

impl Client {
    /// Writes the selected bytes of each sink to `NAME.bin` in a directory, and syncs them. A damaged sink gets no
    /// file, and is an error once the others have theirs.
    pub async fn export(&self, job: &Job, selection: &Selection, directory: &Path) -> Result<()> {
        self.export_as(job, selection, directory, Durability::Synced).await
    }

    /// As [`Client::export`], with a choice of durability.
    pub async fn export_as(
        &self,
        job: &Job,
        selection: &Selection,
        directory: &Path,
        durability: Durability,
    ) -> Result<()> {
        let sinks = selection.sinks.iter().map(|id| (*id, job.sinks[id].name.as_str()));
        let mut files = SinkFiles::create(directory, sinks)?;
        let append = |sink, bytes: &[u8]| files.append(sink, bytes);
        let Err(error) = self.read_output(job, selection, &mut Cursor::default(), append).await else {
            return files.finish(durability);
        };
        let damage = error.downcast::<Damage>()?;
        files.files.retain(|sink, _| !damage.sinks.contains_key(sink));
        files.finish(durability)?;
        Err(anyhow::Error::new(damage).context("only the undamaged sinks were exported"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_two_exports_at_once_leaves_its_own_whole_file() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let begin = |byte| {
            let mut files = SinkFiles::create(directory.path(), [(0, "out")])?;
            files.append(0, &[byte; 2 * BUFFER_BYTES]).map(|()| (files, byte))
        };
        for (files, byte) in [begin(1)?, begin(2)?] {
            files.finish(Durability::Scratch)?;
            assert!(fs::read(directory.path().join("out.bin"))? == [byte; 2 * BUFFER_BYTES]);
        }
        assert_eq!(fs::read_dir(&directory)?.count(), 1);
        Ok(())
    }

    #[test]
    fn what_a_killed_export_left_is_cleared_away() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let left = directory.path().join(format!("{}0", PartialFolder::PREFIX));
        fs::create_dir(&left)?;
        fs::write(left.join(PartialFolder::LOCK), [0])?;
        SinkFiles::create(directory.path(), [])?.finish(Durability::Scratch)?;
        assert_eq!(fs::read_dir(&directory)?.count(), 0);
        Ok(())
    }

    #[test]
    fn a_file_that_cannot_be_synced_gets_no_name() -> Result<()> {
        let directory = tempfile::tempdir()?;
        for (durability, is_named) in [(Durability::Synced, false), (Durability::Scratch, true)] {
            let files = SinkFiles::create(directory.path(), [(0, "out")])?;
            // It takes writes, but refuses a sync.
            fs::remove_file(&files.files[&0].partial)?;
            std::os::unix::fs::symlink("/dev/null", &files.files[&0].partial)?;
            assert_eq!(files.finish(durability).is_ok(), is_named);
            assert_eq!(directory.path().join("out.bin").exists(), is_named);
        }
        Ok(())
    }
}
