//! Writing sinks' bytes to files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kahn_network::{NamedFiles, ProcessId, check_name};
use kahn_protocol::ledger::Job;

use crate::destination::{refusal, refuse_archive};
use crate::{Client, Cursor, Damage, Durability, PartialFolder, Selection, bad_input};

/// Small appends are gathered, since a file is open only while it is written.
const BUFFER_BYTES: usize = 32 << 10;
/// Very many files share this much.
const ALL_BUFFER_BYTES: usize = 64 << 20;
/// A tail that is written faster than it can be read is never caught up with.
const MOST_TRIES_AT_A_TAIL: usize = 4;

/// A file `NAME.bin` for each of any number of sinks. They get their names at [`SinkFiles::finish`].
pub struct SinkFiles {
    files: BTreeMap<ProcessId, SinkFile>,
    folder: PartialFolder,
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
        refuse_archive(directory)?;
        let folder = PartialFolder::create(directory)?;
        let create = |(id, name)| {
            check_name(name).map_err(anyhow::Error::msg)?;
            let partial = folder.file(&format!("{name}.bin"));
            File::create(&partial).with_context(|| partial.display().to_string())?;
            Ok((id, SinkFile { partial, buffer: Vec::new() }))
        };
        let files = sinks.into_iter().map(create).collect::<Result<_>>()?;
        Ok(Self { files, folder })
    }

    /// Refuses to have a sink's file in this directory take the place of one of a network's own.
    pub fn spare(own: &NamedFiles, directory: &Path, sink: &str) -> Result<()> {
        let file = file_of(directory, sink);
        let Some(process) = own.user_of(&file) else { return Ok(()) };
        Err(bad_input(format!("{} is a file of process `{process}`; use another directory", file.display())))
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
        self.folder.finish(&partials, durability)
    }

    /// Refuses to have a sink's file take the place of one whose bytes it doesn't begin with.
    fn spare_freed(&mut self, sink: ProcessId, earlier: &Path) -> Result<()> {
        let Some(file) = self.files.get_mut(&sink) else { return Ok(()) };
        file.write_after_buffer(&[])?;
        let why =
            "it may have the only copy of output that was freed; move it away, or use another directory";
        match begins_with(&file.partial, earlier).with_context(|| earlier.display().to_string())? {
            true => Ok(()),
            false => Err(refusal(earlier, why)),
        }
    }

    fn begin_again(&mut self, sink: ProcessId) -> Result<()> {
        let file = self.files.get_mut(&sink).context("no file was made for the sink")?;
        file.buffer.clear();
        File::create(&file.partial).map(drop).with_context(|| file.partial.display().to_string())
    }
}

fn file_of(directory: &Path, sink: &str) -> PathBuf {
    directory.join(format!("{sink}.bin"))
}

/// Whether a file has all of another at its start. One that doesn't exist counts as empty.
fn begins_with(file: &Path, start: &Path) -> io::Result<bool> {
    let mut start = match File::open(start) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
        opened => BufReader::with_capacity(BUFFER_BYTES, opened?),
    };
    let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(file)?);
    loop {
        let (wanted, found) = (start.fill_buf()?, file.fill_buf()?);
        let length = wanted.len().min(found.len());
        if length == 0 || wanted[..length] != found[..length] {
            return Ok(wanted.is_empty());
        }
        start.consume(length);
        file.consume(length);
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
        let selection = self.sparing_own_files(job, selection.clone(), directory).await?;
        let sinks = selection.sinks.iter().map(|id| (*id, job.sinks[id].name.as_str()));
        let mut files = SinkFiles::create(directory, sinks)?;
        let (tails, others) = selection.sinks.iter().partition(|&sink| job.sinks[sink].is_tail());
        let [tails, others] = [tails, others].map(|sinks| Selection { sinks, ..selection.clone() });
        let mut damage = self.copy_tails(job, tails, &mut files).await?;
        damage.sinks.extend(self.copy(job, &others, &mut files).await?.sinks);
        files.files.retain(|sink, _| !damage.sinks.contains_key(sink));
        for &sink in others.sinks.iter().filter(|&&sink| job.first_kept(sink) > 0) {
            files.spare_freed(sink, &file_of(directory, &job.sinks[&sink].name))?;
        }
        files.finish(durability)?;
        match damage.sinks.is_empty() {
            true => Ok(()),
            false => Err(anyhow::Error::new(damage).context("only the undamaged sinks were exported")),
        }
    }

    /// Refuses an export that would write over a file of the job's own processes.
    pub(crate) async fn sparing_own_files(
        &self,
        job: &Job,
        mut selection: Selection,
        directory: &Path,
    ) -> Result<Selection> {
        if selection.sinks.iter().any(|id| file_of(directory, &job.sinks[id].name).exists()) {
            let network = self.network(job).await?;
            let own =
                NamedFiles::of(network.processes.iter().map(|process| (&*process.name, &process.params)));
            // Such a sink has written that file itself, and has nothing in the store.
            selection.sinks.retain(|id| {
                let sink = &job.sinks[id];
                sink.position.bytes > 0 || own.user_of(&file_of(directory, &sink.name)) != Some(&sink.name)
            });
            selection
                .sinks
                .iter()
                .try_for_each(|id| SinkFiles::spare(&own, directory, &job.sinks[id].name))?;
        }
        Ok(selection)
    }

    async fn copy(&self, job: &Job, selection: &Selection, files: &mut SinkFiles) -> Result<Damage> {
        if selection.sinks.is_empty() {
            return Ok(Damage::default());
        }
        let append = |sink, bytes: &[u8]| files.append(sink, bytes);
        Damage::of(self.read_output(job, selection, &mut Cursor::default(), append).await)
    }

    /// A tail that moves on while it is read is begun again, unless certain bytes of it were asked for.
    async fn copy_tails(&self, job: &Job, mut tails: Selection, files: &mut SinkFiles) -> Result<Damage> {
        let mut damage = self.copy(job, &tails, files).await?;
        for _ in 1..MOST_TRIES_AT_A_TAIL {
            if damage.sinks.is_empty() || tails.bytes != (0..u64::MAX) {
                break;
            }
            let mut later = self.clone();
            later.refresh().await?;
            let is_same = |now: &&Job| now.submission.folder == job.submission.folder && !now.lacks_archive();
            let Some(now) = later.ledger().jobs.values().find(is_same) else { break };
            let overtaken = damage.sinks.extract_if(.., |&sink, _| now.first_kept(sink) > tails.start(sink));
            let sinks = overtaken.map(|(sink, _)| sink).collect();
            tails = Selection { sinks, ..tails }.kept(now);
            tails.sinks.iter().try_for_each(|&sink| files.begin_again(sink))?;
            damage.sinks.extend(later.copy(now, &tails, files).await?.sinks);
        }
        Ok(damage)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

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
