//! Moving a job's output from the store to a directory, while the job goes on.
//!
//! Bytes are freed only once they are synced in their file. Objects are deleted only once the log says that.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use futures_util::TryStreamExt;
use kahn_protocol::ledger::{Change, Chapter, Job, JobChange};
use serde::{Deserialize, Serialize};

use crate::history::Picked;
use crate::{Client, Cursor, Selection, bad_input};

/// The file by which such a directory is known, so that no other export writes over it.
pub(crate) const LABEL: &str = "kahn-export.json";
const DELETES_AT_ONCE: usize = 1000;

#[derive(Serialize, Deserialize)]
struct Label {
    job: String,
    /// By sink: the offset of its file's first byte.
    first_bytes: BTreeMap<String, u64>,
}

/// What has been done.
#[derive(Clone, Copy, Debug)]
pub struct Freed {
    /// The bytes that were added to the files.
    pub exported: u64,
    /// Freed bytes that are still in the store, in objects that others need.
    pub lingering: u64,
}

impl Client {
    /// Adds what the selected sinks have saved to their files in a directory, and frees it.
    pub async fn export_and_free(
        &mut self,
        name: &str,
        selection: Selection,
        directory: &Path,
    ) -> Result<Freed> {
        let refuse = |why: String| bad_input(format!("{}: {why}", directory.display()));
        fs::create_dir_all(directory).map_err(|error| refuse(error.to_string()))?;
        let lock = File::open(directory)?;
        if let Err(fs::TryLockError::WouldBlock) = lock.try_lock() {
            return Err(refuse("another export is writing there".into()));
        }
        self.refresh().await?;
        let job = self.job(name)?.clone();
        let selection = selection.kept(&job);
        let path = |sink: &u32| directory.join(format!("{}.bin", job.sinks[sink].name));
        label(&job, &selection, directory).map_err(|why| refuse(format!("{why:#}")))?;

        let (mut exported, mut open) = (0, None);
        let append = |sink, bytes: &[u8]| {
            let file = match open.take_if(|(last, _)| *last == sink) {
                Some((_, file)) => file,
                None => File::options().append(true).open(path(&sink))?,
            };
            exported += bytes.len() as u64;
            Ok(open.insert((sink, file)).1.write_all(bytes)?)
        };
        self.read_output(&job, &selection, &mut Cursor::default(), append)
            .await
            .context("nothing is freed")?;
        let written = selection
            .sinks
            .iter()
            .map(path)
            .chain(directory.ancestors().take(2).filter(|it| it.is_dir()).map(Into::into));
        crate::Durability::Synced.ensure(&Vec::from_iter(written))?;

        let offsets =
            Vec::from_iter(selection.sinks.iter().map(|sink| (*sink, job.sinks[sink].position.bytes)));
        let is_same = |now: &Job| now.submission.folder == job.submission.folder;
        self.change_job(name, |now| {
            Ok(is_same(now).then(|| Change::Job(name.into(), JobChange::Free(offsets.clone()))))
        })
        .await?;
        Ok(Freed { exported, lingering: self.delete_freed(self.job(name)?).await? })
    }

    /// Deletes every object that holds only freed output. Returns the freed bytes in the others.
    async fn delete_freed(&self, job: &Job) -> Result<u64> {
        let pick = |chapter: &Chapter| {
            let (numbers, outputs) = Cursor::default().unread(chapter.first_output, &chapter.outputs);
            let bytes = outputs.iter().map(|saved| 128 + size_of_val(&saved.segments[..])).sum();
            Picked { needs_earlier: numbers.start > 0, numbers, items: outputs.to_vec(), bytes }
        };
        let mut chapters = std::pin::pin!(self.replay(job, pick).await?);
        // By object: its freed bytes, and whether that is all.
        let mut objects = BTreeMap::<String, (u64, bool)>::new();
        while let Some(chapter) = chapters.try_next().await? {
            for saved in chapter.map_err(|cause| anyhow!("no object is deleted: {cause}"))?.items {
                let (freed, is_all) =
                    objects.entry(saved.object.clone()).or_insert((0, job.is_settled(&saved.object)));
                for segment in &saved.segments {
                    let is_freed = segment.to.bytes <= job.first_kept(segment.sink);
                    *freed += if is_freed { segment.to.bytes - segment.from.bytes } else { 0 };
                    *is_all &= is_freed;
                }
            }
        }
        let spent = Vec::from_iter(objects.extract_if(.., |_, (_, is_all)| *is_all).map(|(name, _)| name));
        for names in spent.chunks(DELETES_AT_ONCE) {
            self.patience.retry(|| self.store.delete_all(names)).await?;
        }
        Ok(objects.into_values().map(|(freed, _)| freed).sum())
    }
}

/// Claims the directory for the job, and has each sink's file end where its kept output begins.
fn label(job: &Job, selection: &Selection, directory: &Path) -> Result<()> {
    let (path, folder) = (directory.join(LABEL), &job.submission.folder);
    let mut label = match path.try_exists()? {
        true => serde_json::from_slice(&fs::read(&path)?)?,
        false => Label { job: folder.clone(), first_bytes: BTreeMap::new() },
    };
    anyhow::ensure!(label.job == *folder, "it holds the output of another job; use another directory");
    let mut lengths = vec![];
    for &sink in &selection.sinks {
        let (name, start) = (&job.sinks[&sink].name, selection.start(sink));
        let file = directory.join(format!("{name}.bin"));
        let length = if file.try_exists()? { file.metadata()?.len() } else { 0 };
        anyhow::ensure!(
            length == 0 || label.first_bytes.contains_key(name),
            "it has a {name}.bin already; use another directory"
        );
        let first = *label.first_bytes.entry(name.clone()).or_insert(start);
        anyhow::ensure!(
            (first..=first + length).contains(&start),
            "its {name}.bin does not reach the output that is left; use another directory"
        );
        lengths.push((file, start - first));
    }
    let mut staged = tempfile::NamedTempFile::new_in(directory)?;
    staged.write_all(&serde_json::to_vec_pretty(&label)?)?;
    staged.as_file().sync_all()?;
    staged.persist(path)?;
    // Anything beyond is from an export that was interrupted, and is still in the store.
    lengths.into_iter().try_for_each(|(file, length)| {
        Ok(File::options().create(true).append(true).open(file)?.set_len(length)?)
    })
}
