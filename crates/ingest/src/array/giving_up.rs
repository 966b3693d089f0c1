//! Giving up the samples that a job waits for, on the operator's word.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_journal::{Block, Doubt, Epoch, Station, find_lost, give_up_absent, give_up_lost};
use kahn_protocol::ledger::{Event, EventKind};

use super::Array;
use super::jobs::Jobs;
use super::map::{Bound, Change, Logged};
use super::survey::CALLS_AT_ONCE;
use crate::Refused;

const CAUSE: &str = "its disks were given up; output that the job had made of it before stays as it is";

impl Array {
    /// A station of the job that waits for the workers' date, which no giving up changes.
    pub async fn station_ahead(&self, folder: &str) -> Result<Option<Station>> {
        let Some(binding) = self.known_binding(folder) else { return Ok(None) };
        let (blocks, stations) = (binding.blocks(u64::MAX), binding.stations.values().copied().collect());
        let is_ahead = |it: &Epoch| {
            it.doubt == Some(Doubt::Future) && it.start < blocks.end && blocks.start < it.first_sealed
        };
        Ok(self
            .histories(stations)
            .await?
            .into_iter()
            .find(|(_, all)| all.iter().any(is_ahead))
            .map(|it| it.0))
    }

    /// Has the holders go on without the machines that are out of reach, and returns how many of the job's released
    /// bytes thereby become gaps. `events` gives all events of the job in a folder.
    pub async fn give_up(
        &self,
        folder: &str,
        events: impl AsyncFn(&str) -> Result<Vec<Event>>,
    ) -> Result<u64> {
        let (log, links) = (self.log().await?, &self.0.links);
        log.refresh().await?;
        let jobs = log.view().state.jobs.clone();
        let job =
            jobs.get(folder).context(Refused("the job reads no antennas from workers' disks".into()))?;
        let Some(needed) = job.needed else { return Ok(0) };
        let binding = &job.binding;
        let blocks = binding.rate().block(binding.origin() + needed)..binding.blocks(u64::MAX).end;

        let find = async |&station: &Station| {
            anyhow::Ok((station, find_lost(links, station, blocks.clone()).await?))
        };
        let find_all = async || -> Result<BTreeMap<_, _>> {
            stream::iter(binding.stations.values())
                .map(find)
                .buffer_unordered(CALLS_AT_ONCE)
                .try_collect()
                .await
        };
        // It fails if the holders are not at work, and must then have changed nothing.
        find_all().await?;
        let stations = stream::iter(binding.stations.values()).map(Ok);
        stations
            .try_for_each_concurrent(CALLS_AT_ONCE, |&it| give_up_absent(links, it, blocks.clone()))
            .await?;
        let lost = find_all().await?;

        // Holders log the gaps that come after a job's `logged`. The others are logged first, so none goes untold.
        let (reports, jobs) = (Jobs::new(links.store.clone()), log.view().state.jobs.clone());
        for (folder, job) in jobs.iter().filter(|_| lost.values().any(|runs| !runs.is_empty())) {
            let (used, earlier) = (reports.used(folder).await?, events(folder).await?);
            let Some((event, bytes)) = event(job, &lost, &used, &earlier) else { continue };
            reports.report(folder, |_| Some(event.clone())).await?;
            log.change(|array| {
                let logged = |job: &Bound| Logged { bytes: bytes.clone(), turns: 0, ..job.logged.clone() };
                Ok(array.jobs.get(folder).map(|job| Change::Logged(folder.clone(), logged(job))))
            })
            .await?;
        }
        let stations = stream::iter(lost.iter().filter(|(_, runs)| !runs.is_empty())).map(Ok);
        stations.try_for_each_concurrent(CALLS_AT_ONCE, |(&it, runs)| give_up_lost(links, it, runs)).await?;
        let within = needed..binding.length.unwrap_or(u64::MAX);
        Ok(lost
            .values()
            .flatten()
            .map(|blocks| offsets(job, blocks, &within))
            .map(|[from, to]| to - from)
            .sum())
    }
}

/// The offsets of these blocks in a job's streams, as far as they are `within` some.
fn offsets(job: &Bound, blocks: &Range<Block>, within: &Range<u64>) -> [u64; 2] {
    let offset = |block| job.binding.rate().positions(block).start.saturating_sub(job.binding.origin());
    [blocks.start, blocks.end].map(|block| offset(block).min(within.end).max(within.start))
}

/// With the bytes of each station. It leaves out what each source has `used`, and the gaps that `earlier` events have placed.
fn event(
    job: &Bound,
    lost: &BTreeMap<Station, Vec<Range<Block>>>,
    used: &BTreeMap<String, u64>,
    earlier: &[Event],
) -> Option<(EventKind, BTreeMap<Station, u64>)> {
    let (needed, mut gap_bytes, mut ranges, mut bytes) = (job.needed?, 0, BTreeMap::new(), BTreeMap::new());
    for (source, station) in &job.binding.stations {
        let within = used.get(source).map_or(needed, |&used| used.max(needed))..job.logged.to;
        let placed = earlier.iter().filter_map(|event| match &event.kind {
            EventKind::Gap { ranges, .. } => ranges.get(source),
            _ => None,
        });
        let mut new =
            Vec::from_iter(lost.get(station).into_iter().flatten().map(|it| offsets(job, it, &within)));
        for &[start, end] in placed.flatten() {
            let rest = new.iter().flat_map(|&[from, to]| [[from, to.min(start)], [from.max(end), to]]);
            new = rest.filter(|[from, to]| from < to).collect();
        }
        new.retain(|[from, to]| from < to);
        if !new.is_empty() {
            let length = new.iter().map(|[from, to]| to - from).sum::<u64>();
            gap_bytes += length;
            bytes.insert(*station, length.max(bytes.get(station).copied().unwrap_or(0)));
            ranges.insert(source.clone(), new);
        }
    }
    let sources = ranges.keys().cloned().collect();
    (gap_bytes > 0).then(|| {
        (EventKind::Gap { sources, gap_bytes, ranges, dropped_packets: 0, cause: CAUSE.into() }, bytes)
    })
}
