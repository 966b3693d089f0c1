//! Moving a job's output from the store to a directory, while the job goes on.
//!
//! Bytes are freed only once they are synced in their file. Objects are deleted only once the log says that.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use futures_util::TryStreamExt;
use kahn_protocol::ledger::{Change, Chapter, Job, JobChange};

use crate::archive::Archive;
use crate::client::unix_time;
use crate::history::Picked;
use crate::{Client, Cursor, Selection};

const DELETES_AT_ONCE: usize = 1000;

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
        self.refresh().await?;
        let job = self.job(name)?.clone();
        let mut selection = self.sparing_own_files(&job, selection, directory).await?.kept(&job);
        let mut archive = Archive::open(directory, &job, &mut selection)?;
        let add = |sink, bytes: &[u8]| archive.add(sink, bytes);
        let read = self.read_output(&job, &selection, &mut Cursor::default(), add).await;
        let exported = read.and_then(|()| archive.finish()).context("nothing is freed")?;

        let offsets =
            Vec::from_iter(selection.sinks.iter().map(|sink| (*sink, job.sinks[sink].position.bytes)));
        let is_news = |now: &Job| {
            now.submission.folder == job.submission.folder
                && offsets.iter().any(|(sink, offset)| now.freed.get(sink).unwrap_or(&0) < offset)
        };
        self.change_job(name, |now| {
            Ok(is_news(now).then(|| Change::Job(name.into(), JobChange::Free(offsets.clone()))))
        })
        .await?;
        let lingering = self.delete_freed(self.job(name)?).await?;
        self.store.log().refill_reserve().await;
        Ok(Freed { exported, lingering })
    }

    /// Deletes every object that holds only freed output. Returns the freed bytes in the others.
    async fn delete_freed(&self, job: &Job) -> Result<u64> {
        let pick = |chapter: &Chapter| {
            let (numbers, outputs) = Cursor::default().unread(chapter.first_output, &chapter.outputs);
            let bytes = outputs.iter().map(|saved| 128 + size_of_val(&saved.segments[..])).sum();
            Picked { needs_earlier: numbers.start > 0, numbers, items: outputs.to_vec(), bytes }
        };
        let mut chapters = std::pin::pin!(self.replay(job, pick).await?);
        let now = unix_time();
        let deletable =
            |sink| job.sinks[&sink].deletable(now).max(job.freed.get(&sink).copied().unwrap_or(0));
        let deletable = BTreeMap::from_iter(job.sinks.keys().map(|&sink| (sink, deletable(sink))));
        // By object: its freed bytes, and whether that is all.
        let mut objects = BTreeMap::<String, (u64, bool)>::new();
        while let Some(chapter) = chapters.try_next().await? {
            for saved in chapter.map_err(|cause| anyhow!("no object is deleted: {cause}"))?.items {
                let (freed, is_all) =
                    objects.entry(saved.object.clone()).or_insert((0, job.is_settled(&saved.object)));
                for segment in &saved.segments {
                    let is_freed = segment.to.bytes <= deletable[&segment.sink];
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
