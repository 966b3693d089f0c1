//! Comparing what the log names with what the store holds, when they are moved or restored.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kahn_ingest::Journal;
use kahn_protocol::checkpoint::{self, twin_of};
use kahn_protocol::ledger::{self, Change, Chapter, Extent, Job};
use kahn_store::{InitOptions, Store};

use crate::damage::is_damage;
use crate::{Client, bad_input};

/// The lengths of a job's objects.
struct Holdings(BTreeMap<String, u64>);

impl Holdings {
    fn need(&self, object: &str, length: u64) -> Result<()> {
        let held = self.0.get(object).with_context(|| format!("it lacks {object}"))?;
        ensure!(*held >= length, "its {object} is cut short");
        Ok(())
    }

    fn need_extent(&self, extent: &Extent) -> Result<()> {
        self.need(&extent.object, extent.range.end)
    }

    fn need_piece(&self, extent: &Extent) -> Result<()> {
        self.need(&twin_of(&extent.object), extent.range.end).or_else(|_| self.need_extent(extent))
    }
}

impl Client {
    /// Fails unless a copy of a store has every object that its jobs need. It changes nothing.
    pub async fn check_copy(location: &str, options: &InitOptions) -> Result<()> {
        // It is asked for the archives only once they are known to be there.
        let client = Self::opened(Store::open_copy(location, options).await, Some(String::new())).await?;
        for (name, job) in &client.ledger().jobs {
            client.check_job(job).await.map_err(|error| match is_damage(&error) {
                true => bad_input(format!(
                    "{location} is not a whole copy of job `{name}`: {error:#}\n\
                     copy it again with every worker stopped, or accept the loss with `kahn init --restored --take-over`"
                )),
                false => error,
            })?;
        }
        Ok(())
    }

    async fn check_job(&self, job: &Job) -> Result<()> {
        let (mut job, folder) = (job.clone(), &job.submission.folder);
        let holdings = Holdings(self.patience.retry(|| self.store.sizes(folder)).await?);
        let read = async |extent: &Extent| {
            holdings.need_extent(extent)?;
            self.read_extent(extent).await
        };
        holdings.need_extent(&job.submission.network)?;
        job.submission.graph.iter().try_for_each(|graph| holdings.need_extent(&graph.extent))?;
        if let Some(archive) = job.archive.clone() {
            job.fill_from(ledger::decode(&read(&archive).await?)?);
        }
        let mut chapter: Cow<Chapter> = Cow::Borrowed(&job.recent);
        loop {
            for saved in &chapter.outputs {
                let needed = saved.needed(|sink| job.first_kept(sink)).last();
                needed.map_or(Ok(()), |range| holdings.need(&saved.object, range.end))?;
            }
            let Some(previous) = &chapter.previous else { break };
            chapter = Cow::Owned(ledger::decode(&read(previous).await?)?);
        }
        let is_needed = job.sinks.values().any(|sink| sink.ending.is_none());
        for manifest in job.checkpoint.iter().filter(|_| is_needed).flat_map(|last| &last.manifests) {
            holdings.need_piece(manifest)?;
            let (mut pieces, _) = checkpoint::decode_manifest(&self.read_piece(manifest).await?)?;
            checkpoint::locate(&mut pieces, manifest);
            pieces.iter().try_for_each(|piece| holdings.need_piece(&piece.extent))?;
        }
        if !job.submission.live_sources.is_empty() {
            let input = Journal::new(self.store.clone()).objects(folder).await?;
            input.iter().try_for_each(|(object, length)| holdings.need(object, *length))?;
        }
        Ok(())
    }

    /// Records the folders of the jobs that a restored log has lost, so that they can be removed.
    pub async fn find_forgotten(&mut self) -> Result<()> {
        let folders = self.patience.retry(|| self.store.folders("jobs")).await?;
        let named = |folder: String| {
            let name = ledger::job_of_folder(&folder)?.to_owned();
            Some((folder, name))
        };
        let folders = BTreeMap::from_iter(folders.into_iter().filter_map(named));
        self.commit(|_| Ok(Some(Change::Found(folders.clone())))).await
    }
}
