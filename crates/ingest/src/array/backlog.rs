//! Moving what a stopped job had yet to read from the workers' disks to the store, once a running job needs the room.
//!
//! Each block becomes an object in the job's folder. A released block never changes, so that is safe at any moment.
//!
//! The design is explained in `journal/decisions/stopped-jobs.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_journal::{Block, Reader, Station};
use serde::{Deserialize, Serialize};

use super::Array;
use super::bystander::Unnoticed;
use super::halts::Pressure;
use super::jobs::Jobs;
use super::map::{self, Change};

const COPIES_AT_ONCE: usize = 8;
/// A step frees room only once it is whole.
const MOST_BLOCKS_IN_STEP: u64 = 50;

/// What a job reads from the store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Moved {
    pub blocks: Range<Block>,
    /// The disks need not keep those before this one. It follows their end once a restored etcd would know of that.
    pub freed_to: Block,
}

fn folder_of(folder: &str) -> String {
    format!("{folder}/backlog")
}

fn name_of(folder: &str, station: Station, block: Block) -> String {
    format!("{}/{station}-{block}", folder_of(folder))
}

impl Array {
    /// Moves backlogs for as long as holes would not free enough. Anybody may call it at any time.
    pub(super) async fn move_backlogs(&self, jobs: &Jobs) -> Result<()> {
        let log = self.log().await?;
        while let Some(pressure) = self.pressure(jobs).await? {
            let Pressure { stopped, limit, .. } = &pressure;
            let mut due = stopped.clone();
            {
                let array = &log.view().state;
                let later = |folder: &String| {
                    let end = array.jobs.get(folder)?.binding.blocks(u64::MAX).end.min(*limit);
                    array.halt(folder).next_to_give(end, end).map(|it| it.end - it.start)
                };
                let are_holes_too_few =
                    pressure.step(stopped.iter().filter_map(later).max().unwrap_or(0)).is_some();
                due.retain(|folder| {
                    let Some(job) = array.jobs.get(folder) else { return false };
                    // One that is no longer than a hole costs the store little, and could not move in its outage.
                    let left =
                        array.halt(folder).heard_to().saturating_sub(job.kept().map_or(0, |it| it.start));
                    are_holes_too_few
                        || pressure.step(0) >= Some(left)
                        || job.moved.freed_to < job.moved.blocks.end
                });
            }
            // One that cannot be read must not hold the others up.
            let mut outcomes = Vec::new();
            for folder in &due {
                outcomes.push(self.move_some(jobs, folder, *limit).await);
            }
            if !outcomes.iter().any(|it| matches!(it, Ok(true))) {
                return outcomes.into_iter().try_for_each(|it| it.map(drop));
            }
        }
        Ok(())
    }

    /// Returns whether there was anything before `limit`, and nobody else has moved it meanwhile.
    async fn move_some(&self, jobs: &Jobs, folder: &str, limit: Block) -> Result<bool> {
        let (log, store) = (self.log().await?, &self.0.links.store);
        let (job, halt) = {
            let array = &log.view().state;
            (array.jobs.get(folder).cloned(), array.halt(folder))
        };
        let Some((job, needed)) = job.and_then(|job| Some((job.clone(), job.needed?))) else {
            return Ok(false);
        };
        let block = |offset| job.binding.rate().block(job.binding.origin() + offset);
        let old = job.moved.clone();
        if old.freed_to < old.blocks.end {
            store.prepare_to_free().await?;
            self.replace_moved(folder, &old, Moved { freed_to: old.blocks.end, ..old.clone() }).await?;
            return Ok(true);
        }
        // The job's events must have the gaps first, since only the disks tell them from zeros.
        let logged_to =
            if job.has_unlogged() { block(job.logged.to) } else { job.binding.blocks(u64::MAX).end };
        let next = block(needed).max(old.blocks.end)..halt.heard_to().min(limit).min(logged_to);
        let Some(Range { start, end }) = halt.outside_holes(next).into_iter().next() else {
            return Ok(false);
        };
        let step = start..end.min(start + MOST_BLOCKS_IN_STEP);

        // The running jobs need the store too.
        let first = if old.blocks.end > block(needed) { old.blocks.start } else { step.start };
        let bytes =
            (step.end - first) * job.binding.rate().positions(0).end * job.binding.stations.len() as u64;
        ensure!(
            store.free_bytes().await.is_none_or(|free| free >= 2 * bytes),
            "the store has too little room for the backlog in {folder}"
        );

        let (cluster, stations) =
            (&Unnoticed(self.clone()), BTreeSet::from_iter(job.binding.stations.values()));
        let readers = Vec::from_iter(stations.into_iter().map(|&it| (it, Reader::new(it, None))));
        let copy = async |(index, block): (usize, Block)| {
            let (station, reader) = &readers[index];
            let samples = reader.read(cluster, block).await?.context("its holders are being changed")?;
            let checksum = Bytes::from(crc32fast::hash(&samples).to_le_bytes().to_vec());
            anyhow::Ok(store.put_again(&name_of(folder, *station, block), vec![checksum, samples]).await?)
        };
        let all =
            Vec::from_iter(step.clone().flat_map(|block| (0..readers.len()).map(move |it| (it, block))));
        let copied = stream::iter(all).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await;
        if jobs.look(folder, |_| ()).await?.is_none() {
            store.confirm_current().await?;
            store.remove_folder(&folder_of(folder)).await?;
            return Ok(false);
        }
        copied?;
        log.refresh().await?;
        let is_first = log.view().state.jobs.get(folder).is_some_and(|job| job.moved == old);
        self.replace_moved(folder, &old, Moved { blocks: first..step.end, ..old.clone() }).await?;
        Ok(is_first)
    }

    /// Does nothing if it is not the `old` one any more.
    async fn replace_moved(&self, folder: &str, old: &Moved, new: Moved) -> Result<()> {
        let decide = |array: &map::Array| {
            let is_next = array.jobs.get(folder).is_some_and(|job| job.moved == *old);
            Ok(is_next.then(|| Change::Moved(folder.into(), new.clone())))
        };
        self.log().await?.change(decide).await
    }

    /// The objects that a job still needs of what was moved, each with its least length.
    pub(crate) async fn moved_objects(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let log = self.log().await?;
        log.refresh().await?;
        let array = &log.view().state;
        let Some((job, needed)) = array.jobs.get(folder).and_then(|job| Some((job, job.needed?))) else {
            return Ok(Vec::new());
        };
        let (Range { start, end }, binding) = (job.moved.blocks.clone(), &job.binding);
        let blocks =
            array.halt(folder).outside_holes(start.max(binding.rate().block(binding.origin() + needed))..end);
        let of = |block| {
            binding.stations.values().map(move |&it| (name_of(folder, it, block), size_of::<u32>() as u64))
        };
        Ok(blocks.into_iter().flatten().flat_map(of).collect())
    }

    /// A block that has been moved. It is empty if it is all gap.
    pub(super) async fn read_moved(&self, folder: &str, station: Station, block: Block) -> Result<Bytes> {
        let name = name_of(folder, station, block);
        let bytes = self.0.links.store.get(&name).await?;
        let is_sound = |(checksum, samples)| crc32fast::hash(samples) == u32::from_le_bytes(checksum);
        ensure!(
            bytes.split_first_chunk().is_some_and(|(&it, rest)| is_sound((it, rest))),
            "{name} is damaged"
        );
        Ok(bytes.slice(size_of::<u32>()..))
    }

    /// Deletes what was moved for a job, once that needs none of it.
    pub(super) async fn drop_spent_backlog(&self, folder: &str) -> Result<()> {
        let Some(job) = self.log().await?.view().state.jobs.get(folder).cloned() else { return Ok(()) };
        let Moved { blocks, .. } = job.moved.clone();
        let needed = job.needed.map_or(Block::MAX, |it| job.binding.rate().block(job.binding.origin() + it));
        if blocks.is_empty() || needed < blocks.end {
            return Ok(());
        }
        let (store, mut names) = (&self.0.links.store, self.0.links.store.list(&folder_of(folder)).await?);
        // Later ones may be on their way.
        names.retain(|name| {
            name.rsplit('-').next().and_then(|it| it.parse().ok()).is_some_and(|it: Block| it < needed)
        });
        store.delete_all(&names).await?;
        self.replace_moved(folder, &job.moved, Moved { blocks: blocks.end..blocks.end, ..job.moved.clone() })
            .await
    }
}
