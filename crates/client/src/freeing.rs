//! Moving a job's output from the store to a directory, while the job goes on.
//!
//! Bytes are freed only once they are synced in their file. Objects are deleted only once the log says that.
//!
//! The design is explained in `journal/decisions/freeing.md`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use kahn_network::ProcessId;
use kahn_protocol::ledger::{Census, Change, Chapter, Job, JobChange};

use crate::archive::Archive;
use crate::client::unix_time;
use crate::damage::{OtherOutput, Progress};
use crate::history::Picked;
use crate::{Client, Cursor, Damage, Loss, Selection, bad_input};

const DELETES_AT_ONCE: usize = 1000;

/// What has been done.
#[derive(Clone, Copy, Debug)]
pub struct Freed {
    /// The bytes that were added to the files.
    pub exported: u64,
    /// Freed bytes that are still in the store, in objects that others need.
    pub lingering: u64,
}

/// What a directory is known to hold of a job's output.
pub struct Archived {
    job: Job,
    exported: u64,
    damage: Damage,
    /// By sink: the offset below which [`Client::free`] frees it.
    pub offsets: BTreeMap<ProcessId, u64>,
}

impl Archived {
    /// Has each of these sinks' bytes stay in the store from its offset on.
    pub fn keeping(mut self, needed: &BTreeMap<ProcessId, u64>) -> Self {
        for (sink, offset) in &mut self.offsets {
            *offset = needed.get(sink).map_or(*offset, |&from| from.min(*offset));
        }
        self
    }

    /// Fails if a sink was damaged.
    pub fn check(self) -> Result<()> {
        let advice = "a damaged sink is freed no further, unless you give that offset with --sink and a fresh directory";
        if self.damage.sinks.is_empty() {
            Ok(())
        } else {
            Err(anyhow::Error::new(self.damage).context(advice))
        }
    }
}

impl Client {
    /// Adds what the selected sinks have saved to their files in a directory, and frees it. A damaged sink is freed up to
    /// the damage, which is an error once the others are done. A selection that starts just after it gives those bytes up.
    /// A sink's bytes from its offset in `needed` on are exported, but stay in the store.
    pub async fn export_and_free(
        &mut self,
        name: &str,
        selection: Selection,
        directory: &Path,
        needed: &BTreeMap<ProcessId, u64>,
    ) -> Result<Freed> {
        self.refresh().await?;
        let archived = self.archive(name, selection, directory).await?;
        self.free(name, archived.keeping(needed)).await
    }

    /// Frees each of these sinks below its offset, for a reader that has no more use for those bytes.
    pub async fn free_below(&mut self, name: &str, offsets: BTreeMap<ProcessId, u64>) -> Result<Freed> {
        let job = self.job(name)?.clone();
        for (sink, &offset) in offsets.iter().map(|(sink, offset)| (&job.sinks[sink], offset)) {
            let (name, saved) = (&sink.name, sink.position.bytes);
            if sink.is_tail() {
                return Err(bad_input(format!("`{name}` is a tail, which frees itself")));
            } else if offset > saved {
                return Err(bad_input(format!(
                    "`{name}` has saved {saved} bytes, so {offset} cannot be freed"
                )));
            }
        }
        self.free(name, Archived { job, exported: 0, damage: Damage::default(), offsets }).await
    }

    /// The first half of [`Client::export_and_free`], for the job as it was last read.
    pub async fn archive(&self, name: &str, selection: Selection, directory: &Path) -> Result<Archived> {
        let job = self.job(name)?.clone();
        let mut selection = self.sparing_own_files(&job, selection, directory).await?.kept(&job);
        self.check_skipped(&job, &selection).await?;
        let mut archive = Archive::open(directory, &job, &mut selection)?;
        let mut progress = Progress::from_start(&selection);
        progress.held = archive.held();
        let add = |sink, bytes: &[u8]| archive.add(sink, bytes);
        let read = self.read_on(&job, &selection, &mut Cursor::default(), &mut progress, add).await;
        let read = read.map_err(|error| {
            error.downcast().map_or_else(|other| other, |OtherOutput(sink)| archive.differs(sink))
        });
        let damage = Damage::of(read).context("nothing is freed")?;
        let (exported, offsets) = archive.finish(&damage, &self.status(name)?).context("nothing is freed")?;
        Ok(Archived { job, exported, damage, offsets })
    }

    /// The second half.
    pub async fn free(&mut self, name: &str, archived: Archived) -> Result<Freed> {
        let (job, exported) = (&archived.job, archived.exported);
        let offsets = Vec::from_iter(archived.offsets.clone());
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
        self.confirm_changes().await?;
        archived.check()?;
        Ok(Freed { exported, lingering })
    }

    /// Refuses a selection that would free, without exporting, any byte that can be read.
    async fn check_skipped(&self, job: &Job, selection: &Selection) -> Result<()> {
        let end = selection.bytes.start;
        for &sink in selection.sinks.iter().filter(|&&sink| job.first_kept(sink) < end) {
            let skipped =
                Selection { sinks: [sink].into(), bytes: 0..end, starts: BTreeMap::new() }.kept(job);
            let damage =
                Damage::of(self.read_output(job, &skipped, &mut Cursor::default(), |_, _| Ok(())).await)?;
            let is_lost = |loss: &Loss| loss.bytes.start <= skipped.start(sink) && end <= loss.bytes.end;
            if !damage.sinks.get(&sink).is_some_and(is_lost) {
                let name = &job.sinks[&sink].name;
                return Err(bad_input(format!(
                    "--free may skip only what is lost, and not all of `{name}` below byte {end} is; export it without --offset first"
                )));
            }
        }
        Ok(())
    }

    /// Deletes every object that holds only freed output, and what the log has too. Returns the freed bytes in the others.
    async fn delete_freed(&self, job: &Job) -> Result<u64> {
        let pick = |chapter: &Chapter| {
            let (numbers, outputs) = Cursor::default().unread(chapter.first_output, &chapter.outputs);
            let bytes = outputs.iter().map(|saved| 128 + size_of_val(&saved.segments[..])).sum();
            Picked { needs_earlier: numbers.start > 0, numbers, items: outputs.to_vec(), bytes }
        };
        let mut chapters = std::pin::pin!(self.replay(job, pick).await?);
        // The chapters name every object of the night, and most are long gone.
        let folder = format!("{}/output", job.submission.folder);
        let sizes = self.patience.retry(|| self.store.sizes(&folder)).await?;
        let mut census = Census::new(job, &sizes, unix_time());
        while let Some(chapter) = chapters.try_next().await? {
            match chapter {
                Ok(chapter) => chapter.items.iter().for_each(|saved| census.count(saved)),
                Err(_) => census.note_lost_chapter(),
            }
        }
        let (spent, lingering) = census.finish();
        for names in spent.chunks(DELETES_AT_ONCE) {
            self.patience.retry(|| self.store.give_up(names)).await?;
        }
        Ok(lingering)
    }
}
