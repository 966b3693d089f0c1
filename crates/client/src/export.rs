//! Writing sinks' bytes to files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kahn_network::{ProcessId, check_name};
use kahn_protocol::ledger::Job;

use crate::{Client, Cursor, Selection, bad_input};

/// Small appends are gathered, since a file is open only while it is written.
const BUFFER_BYTES: usize = 32 << 10;
/// A file system commits syncs that wait together as one.
const SYNCS_AT_ONCE: usize = 16;

/// A file `NAME.bin` for each of any number of sinks. Until [`SinkFiles::finish`] they are called
/// `NAME.bin.partial`, so a failed export neither looks whole nor spoils an earlier one.
pub struct SinkFiles {
    /// The directory, and those above it up to the first that was there before.
    directories: Vec<PathBuf>,
    files: BTreeMap<ProcessId, SinkFile>,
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
        let absolute = std::path::absolute(directory).map_err(refused)?;
        let missing = absolute.ancestors().take_while(|path| !path.exists()).count();
        let directories = absolute.ancestors().take(missing + 1).map(Path::to_owned).collect();
        fs::create_dir_all(directory).map_err(refused)?;
        let create = |(id, name)| {
            check_name(name).map_err(anyhow::Error::msg)?;
            let partial = directory.join(format!("{name}.bin.partial"));
            File::create(&partial).with_context(|| partial.display().to_string())?;
            Ok((id, SinkFile { partial, buffer: Vec::new() }))
        };
        Ok(Self { directories, files: sinks.into_iter().map(create).collect::<Result<_>>()? })
    }

    /// Adds bytes to a sink's file.
    pub fn append(&mut self, sink: ProcessId, bytes: &[u8]) -> Result<()> {
        let file = self.files.get_mut(&sink).context("no file was made for the sink")?;
        if file.buffer.len() + bytes.len() > BUFFER_BYTES {
            return file.write_after_buffer(bytes);
        }
        file.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Gives the files their names.
    pub fn finish(mut self, durability: Durability) -> Result<()> {
        self.files.values_mut().try_for_each(|file| file.write_after_buffer(&[]))?;
        let partials: Vec<_> = self.files.into_values().map(|file| file.partial).collect();
        durability.ensure(&partials)?;
        for partial in partials {
            let whole = partial.with_extension("");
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
    fn ensure(self, paths: &[PathBuf]) -> Result<()> {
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
    /// Writes the selected bytes of each sink to `NAME.bin` in a directory, and syncs them.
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
        self.read_output(job, selection, &mut Cursor::default(), |sink, bytes| files.append(sink, bytes))
            .await?;
        files.finish(durability)
    }
}
