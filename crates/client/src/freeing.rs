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
use kahn_protocol::ledger::{Change, Chapter, Job, JobChange};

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
        let (exported, mut offsets) = archive.finish(&damage).context("nothing is freed")?;
        offsets
            .iter_mut()
            .for_each(|(sink, offset)| *offset = needed.get(sink).map_or(*offset, |&from| from.min(*offset)));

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
        if !damage.sinks.is_empty() {
            let advice = "a damaged sink is freed no further, unless you give that offset with --sink and a fresh directory";
            return Err(anyhow::Error::new(damage).context(advice));
        }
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
        let (mut objects, mut has_lost_chapter) = (BTreeMap::<String, (u64, bool)>::new(), false);
        while let Some(chapter) = chapters.try_next().await? {
            has_lost_chapter |= chapter.is_err();
            for saved in chapter.into_iter().flat_map(|chapter| chapter.items) {
                let (freed, is_all) =
                    objects.entry(saved.object.clone()).or_insert((0, job.is_settled(&saved.object)));
                for segment in &saved.segments {
                    let is_freed = segment.to.bytes <= deletable[&segment.sink];
                    *freed += if is_freed { segment.to.bytes - segment.from.bytes } else { 0 };
                    *is_all &= is_freed;
                }
            }
        }
        // The lost chapter may name more of an object that workers share, so all of its bytes must be accounted for.
        if has_lost_chapter {
            let folder = format!("{}/output", job.submission.folder);
            let sizes = self.patience.retry(|| self.store.sizes(&folder)).await?;
            objects.retain(|name, _| sizes.contains_key(name));
            objects.iter_mut().for_each(|(name, (freed, is_all))| *is_all &= *freed == sizes[name]);
        }
        let spent = Vec::from_iter(objects.extract_if(.., |_, (_, is_all)| *is_all).map(|(name, _)| name));
        for names in spent.chunks(DELETES_AT_ONCE) {
            self.patience.retry(|| self.store.give_up(names)).await?;
        }
        Ok(objects.into_values().map(|(freed, _)| freed).sum())
    }
}
