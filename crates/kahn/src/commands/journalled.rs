//! `export --input`: the live input that a job's journal still holds.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kahn_client::ledger::Job;
use kahn_client::{Client, PartialFolder, bad_input};
use kahn_ingest::Journal;
use kahn_network::ByteSize;

use crate::terminal::print;

const READ_BYTES: u64 = 8 << 20;
const PATIENCE: Duration = Duration::from_secs(20);

struct Input<'a> {
    journal: Journal,
    folder: &'a str,
    /// By source: the offsets that are held.
    held: BTreeMap<String, Range<u64>>,
}

/// Writes each source's bytes to `NAME.bin`, or with `as_vdif` to `NAME.vdif`. It replaces no file, and frees nothing.
pub async fn export(client: &Client, job: &Job, directory: &Path, as_vdif: bool) -> Result<()> {
    ensure!(!job.submission.live_sources.is_empty(), bad_input("the job has no live source"));
    let (journal, folder) = (Journal::for_export(client.store().clone()), &job.submission.folder);
    let mut progress = journal.array().released_progress(folder).await?;
    if let Some((source, _)) = progress.iter().find(|(_, progress)| progress.is_unknown) {
        anyhow::bail!(
            "it is unknown how far `{source}` has come, until three workers with a disk hold it again"
        );
    }
    progress.extend(journal.stored_progress(folder).await?);
    let held =
        progress.into_iter().map(|(source, held)| (source, held.trimmed.min(held.durable)..held.durable));
    let mut input = Input { journal, folder, held: held.collect() };
    let partial = PartialFolder::create(directory)?;
    let extension = if as_vdif { "vdif" } else { "bin" };
    let paths = input.held.keys().map(|source| partial.new_file(&format!("{source}.{extension}")));
    let mut paths = paths.collect::<Result<Vec<_>>>()?;
    if as_vdif {
        input.write_vdif(client, job, &paths).await?;
    } else {
        for (source, path) in input.held.keys().zip(&paths) {
            let mut file = File::create_new(path)?;
            input.read(source, |bytes| Ok(file.write_all(bytes)?)).await?;
        }
    }
    let mut doubted = BTreeMap::new();
    let write = |source: &str, offset: u64, bytes: &[u8]| {
        let path = partial.new_file(&format!("{source}.doubted"))?;
        File::options().create(true).truncate(false).write(true).open(&path)?.write_all_at(bytes, offset)?;
        let (_, first) = doubted.entry(source.to_owned()).or_insert((path, offset));
        *first = offset.min(*first);
        Ok(())
    };
    input.journal.array().read_doubted(folder, write).await?;
    paths.extend(doubted.values().map(|(path, _)| path.clone()));
    partial.finish_new(&paths)?;
    let line = |(source, held): (&String, &Range<u64>)| {
        format!("{source}: {} from byte {}", ByteSize(held.end - held.start), held.start)
    };
    let doubts = doubted.iter().map(|(source, (_, first))| {
        format!("{source}.doubted: samples whose time is in doubt, from byte {first}")
    });
    print(Vec::from_iter(input.held.iter().map(line).chain(doubts)).join("\n"))
}

impl Input<'_> {
    async fn read(&self, source: &str, mut each: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let Range { start: mut offset, end } = self.held[source];
        while offset < end {
            let length = READ_BYTES.min(end - offset);
            let read =
                self.journal.read_within(self.folder, source, offset, (length, length), PATIENCE).await;
            let lacking = || {
                format!(
                    "`{source}` cannot be read from byte {offset}, so nothing is exported; is the job using it up?"
                )
            };
            let (pieces, _) = read.with_context(lacking)?.with_context(lacking)?;
            let bytes = pieces.concat();
            ensure!(!bytes.is_empty(), lacking());
            each(&bytes)?;
            offset += bytes.len() as u64;
        }
        Ok(())
    }

    /// All start at the same sample, and have its time if the night has a date.
    #[cfg(feature = "radio")]
    async fn write_vdif(&mut self, client: &Client, job: &Job, paths: &[PathBuf]) -> Result<()> {
        let instrument = super::observe::instrument(&client.network(job).await?);
        let instrument = instrument.ok_or_else(|| bad_input("the job is not an observation"))?;
        let first = self.held.values().map(|held| held.start).max().unwrap_or(0);
        let first = first.next_multiple_of(2);
        self.held.values_mut().for_each(|held| *held = first..(held.end & !1).max(first));
        for (source, path) in self.held.keys().zip(paths) {
            let mut writer =
                instrument.vdif_writer(path, first / 2).map_err(|why| bad_input(format!("{why:#}")))?;
            self.read(source, |bytes| writer.write(bytemuck::cast_slice(bytes))).await?;
            writer.finish()?;
        }
        Ok(())
    }

    #[cfg(not(feature = "radio"))]
    async fn write_vdif(&mut self, _: &Client, _: &Job, _: &[PathBuf]) -> Result<()> {
        Err(bad_input("this build has no radio kinds"))
    }
}
