//! Giving up the samples that a job waits for, on the operator's word.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_journal::{
    Cluster, Doubt, Epoch, Station, find_lost, find_unwitnessed, give_up_absent, give_up_lost,
};
use kahn_protocol::ledger::{Stretches, length};

use super::Array;
use super::jobs::Jobs;
use super::map::{self, Bound, Change, Runs};
use super::survey::CALLS_AT_ONCE;
use crate::Refused;

impl Array {
    /// A station of the job that waits for the workers' date, which no giving up changes.
    pub async fn station_ahead(&self, folder: &str) -> Result<Option<Station>> {
        let Some(binding) = self.known_binding(folder) else { return Ok(None) };
        let (blocks, stations) = (binding.blocks(u64::MAX), binding.stations.values().copied().collect());
        let is_ahead = |it: &Epoch| it.doubt == Some(Doubt::Future) && it.passes_over(&blocks);
        Ok(self
            .histories(stations)
            .await?
            .into_iter()
            .find(|(_, all)| all.iter().any(is_ahead))
            .map(|it| it.0))
    }

    /// Has the holders go on without the machines that are out of reach, and returns how many of the job's released
    /// bytes are thereby lost. Every job's events say so before it can read their zeros.
    pub async fn give_up(&self, folder: &str) -> Result<u64> {
        let (log, links) = (self.log().await?, &self.0.links);
        log.refresh().await?;
        let job = log.view().state.jobs.get(folder).cloned();
        let job = job.context(Refused("the job reads no antennas from workers' disks".into()))?;
        let Some(blocks) = job.kept() else { return Ok(0) };

        let find = async |station| find_lost(links, station, blocks.clone()).await;
        let find_at_risk = async |station| {
            let lost = find(station).await?;
            Ok([find_unwitnessed(links, station, blocks.clone(), &lost).await?, lost].concat())
        };
        // It fails if the holders are not at work, and must then have changed nothing.
        self.report_lost(&for_stations(&job, find_at_risk).await?).await?;
        for_stations(&job, async |station| give_up_absent(links, station, blocks.clone()).await).await?;
        let lost = for_stations(&job, find).await?;
        self.report_lost(&lost).await?;
        for_stations(&job, async |station| give_up_lost(links, station, &lost[&station]).await).await?;
        Ok(length(stretches(&job, &lost).values().flatten()))
    }

    /// Notes that the logs may have forgotten what was released until now.
    pub async fn note_restore(&self) -> Result<()> {
        let date = self.0.links.date();
        self.log().await?.change(|array| Ok(array.map.is_some().then_some(Change::RestoredAt(date)))).await
    }

    /// Comes before a `change` of a station's epochs. A silence from before a restore may hide released samples, and so is
    /// lost, and no mere gap.
    pub(super) async fn report_forgotten(
        &self,
        station: Station,
        change: impl Fn(&mut Vec<Epoch>),
    ) -> Result<()> {
        let restored_at = self.log().await?.view().state.restored_at;
        if restored_at == 0 {
            return Ok(());
        }
        let silences = |history: &[Epoch]| {
            let decided = history.iter().filter(|it| it.doubt.is_none());
            Vec::from_iter(
                decided.map(|it| it.start..it.first_sealed.min(restored_at)).filter(|it| !it.is_empty()),
            )
        };
        let mut history = self.0.links.history(station).await?;
        let known = silences(&history);
        change(&mut history);
        // A station's first epoch begins at no time.
        let new =
            Vec::from_iter(silences(&history).into_iter().filter(|it| it.start > 0 && !known.contains(it)));
        if new.is_empty() { Ok(()) } else { self.report_lost(&[(station, new)].into()).await }
    }

    /// The array's log has them first, so a job that is bound meanwhile is told there or here.
    async fn report_lost(&self, lost: &Runs) -> Result<()> {
        let (log, reports) = (self.log().await?, Jobs::new(self.0.links.store.clone()));
        let decide = |array: &map::Array| {
            let mut news = lost.clone();
            news.retain(|station, runs| {
                runs.retain(|run| !array.lost.get(station).is_some_and(|known| known.contains(run)));
                !runs.is_empty()
            });
            Ok((!news.is_empty()).then_some(Change::Lost(news)))
        };
        log.change(decide).await?;
        let jobs = log.view().state.jobs.clone();
        for (folder, job) in &jobs {
            reports.report_given_up(folder, job, lost).await?;
        }
        Ok(())
    }
}

impl Jobs {
    /// Tells a job what it keeps of these blocks, unless it knows.
    pub(super) async fn report_given_up(&self, folder: &str, job: &Bound, lost: &Runs) -> Result<()> {
        let stretches = stretches(job, lost);
        if length(stretches.values().flatten()) == 0 {
            return Ok(());
        }
        self.report(folder, &job.binding, |job| {
            job.newly_lost(&stretches, "its disks were given up, or the store went back to a backup")
        })
        .await
    }
}

async fn for_stations<T>(
    job: &Bound,
    work: impl AsyncFn(Station) -> Result<T>,
) -> Result<BTreeMap<Station, T>> {
    let each = async |&station: &Station| Ok((station, work(station).await?));
    stream::iter(job.binding.stations.values()).map(each).buffer_unordered(CALLS_AT_ONCE).try_collect().await
}

/// The offsets of these blocks in a job's streams, as far as it keeps them. That includes those whose gaps no event has.
pub(super) fn stretches(job: &Bound, runs: &Runs) -> Stretches {
    let (binding, first) = (&job.binding, job.kept_from().unwrap_or(u64::MAX));
    let offset = |block| {
        let offset = binding.rate().positions(block).start.saturating_sub(binding.origin());
        offset.min(binding.length.unwrap_or(u64::MAX)).max(first)
    };
    let of = |station| runs.get(station).into_iter().flatten().map(|run| [run.start, run.end].map(offset));
    binding.stations.iter().map(|(source, station)| (source.clone(), of(station).collect())).collect()
}
