//! Giving up the samples that a job waits for, on the operator's word.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_journal::{Block, Doubt, Epoch, Station, find_lost, give_up_absent, give_up_lost};
use kahn_protocol::ledger::{
    Dependence, Event, EventKind, GivenUpChange, Job, JobChange, Stretches, extract,
};
use tokio::time::sleep;

use super::Array;
use super::ending::{LEASE, MARGIN};
use super::gaps::alarm;
use super::jobs::Jobs;
use super::map::{self, Bound, Change, Logged};
use super::survey::CALLS_AT_ONCE;
use crate::Refused;

type Runs = BTreeMap<Station, Vec<Range<Block>>>;

/// The blocks that were released, or may have been, and are about to become gaps.
struct AtRisk {
    lost: Runs,
    /// For the same stations: the epochs whose first blocks the one before may have released.
    tails: BTreeMap<Station, Vec<Epoch>>,
    /// Those who had held them.
    holders: BTreeSet<SocketAddr>,
}

impl AtRisk {
    fn blocks(&self) -> Runs {
        let mut blocks = self.lost.clone();
        for (&station, tails) in &self.tails {
            blocks.entry(station).or_default().extend(tails.iter().map(|it| it.start..it.first_sealed));
        }
        blocks
    }
}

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
    /// bytes thereby become gaps. For the job in a folder, `events` gives all its events, and `dependence` how its output
    /// depends on some sources.
    pub async fn give_up(
        &self,
        folder: &str,
        events: impl AsyncFn(&str) -> Result<Vec<Event>>,
        dependence: impl AsyncFn(&str, &BTreeSet<String>) -> Result<Dependence>,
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
        let at_risk = self.with_tails(find_all().await?).await?;
        let (reports, doomed) = (Jobs::new(links.store.clone()), at_risk.blocks());
        let mut withholding = Vec::new();
        for (folder, job) in jobs.iter().filter(|(_, job)| job.needed.is_some()) {
            let sources = stretches(job, &doomed, &(0..u64::MAX)).into_keys().collect();
            if !doomed.is_empty() && reports.read_in_all(folder).await?.is_none() {
                let mut dependence = dependence(folder, &sources).await?;
                if reports.may_outlive(folder, &at_risk.holders).await? {
                    // What it has read ahead may yet become output.
                    dependence.with_output = sources;
                }
                withholding.extend(
                    self.withhold(&reports, folder, job, &doomed, dependence).await?.then_some(folder),
                );
            }
        }
        if !withholding.is_empty() {
            sleep(LEASE + MARGIN).await;
            // If a disk has come back meanwhile, a reader may have passed without a word.
            if self.has_come_back(&at_risk, find_all().await?).await? {
                for folder in withholding {
                    self.place_given_up(folder).await?;
                }
            }
        }
        let stations = stream::iter(binding.stations.values()).map(Ok);
        stations
            .try_for_each_concurrent(CALLS_AT_ONCE, |&it| give_up_absent(links, it, blocks.clone()))
            .await?;
        let lost = find_all().await?;

        // Holders log the gaps that come after a job's `logged`. The others are logged first, so none goes untold.
        let jobs = log.view().state.jobs.clone();
        for (folder, job) in jobs.iter().filter(|_| lost.values().any(|runs| !runs.is_empty())) {
            if reports.read_in_all(folder).await?.is_none() {
                self.report_lost(&reports, folder, job, &lost, &events(folder).await?).await?;
            }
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

    /// Adds their tails to the stations that have `lost` blocks.
    async fn with_tails(&self, mut lost: Runs) -> Result<AtRisk> {
        lost.retain(|_, runs| !runs.is_empty());
        let mut tails = self.histories(lost.keys().copied().collect()).await?;
        let mut holders = BTreeSet::new();
        for (station, history) in &tails {
            let epochs =
                lost[station].iter().filter_map(|run| history.iter().rfind(|it| it.start <= run.start));
            holders.extend(epochs.flat_map(|it| it.holders).map(|it| it.address));
        }
        tails.values_mut().for_each(|all| all.retain(|it| it.doubt == Some(Doubt::Tail) && !it.gives_up));
        Ok(AtRisk { lost, tails, holders })
    }

    /// Whether a disk has brought back any of what was at risk. Another `give-up` may have taken it meanwhile, too.
    async fn has_come_back(&self, at_risk: &AtRisk, mut still_lost: Runs) -> Result<bool> {
        // These are the newer, so what has just been given up is in either.
        let histories = self.histories(at_risk.lost.keys().copied().collect()).await?;
        Ok(histories.iter().any(|(station, history)| {
            let mut absent = still_lost.remove(station).unwrap_or_default();
            absent.extend(history.iter().map(|it| it.start..it.first_sealed));
            absent.sort_by_key(|run| run.start);
            let reach = |from, run: &Range<Block>| if run.start <= from { run.end.max(from) } else { from };
            let is_absent = |it: &Epoch| it.doubt == Some(Doubt::Tail) || it.gives_up;
            let is_known = |tail: &Epoch| !history.iter().any(|it| it.id == tail.id && is_absent(it));
            at_risk.lost[station].iter().any(|run| absent.iter().fold(run.start, reach) < run.end)
                || at_risk.tails[station].iter().any(is_known)
        }))
    }

    /// Has a job's log withhold the gaps in those of these blocks that its output may be made of. Returns whether there
    /// are any. Readers learn of it within a lease.
    async fn withhold(
        &self,
        jobs: &Jobs,
        folder: &str,
        job: &Bound,
        at_risk: &Runs,
        dependence: Dependence,
    ) -> Result<bool> {
        let mut used = used(jobs, folder).await?;
        used.extend(dependence.with_output.iter().map(|source| (source.clone(), vec![[0, u64::MAX]])));
        let withheld = extract(&mut stretches(job, at_risk, &(job.needed.unwrap_or(0)..u64::MAX)), &used);
        let Some((source, ranges)) = withheld.first_key_value() else { return Ok(false) };
        let cause = format!(
            "the disks of `{source}` and {} more are given up, from byte {} on. What the job may have used of that is placed if it is used again",
            withheld.len() - 1,
            ranges[0][0]
        );
        jobs.report(folder, |_| Some(alarm(cause.clone(), 0))).await?;
        let change = JobChange::GivenUp(GivenUpChange::Withhold(withheld, dependence));
        jobs.change(folder, |_, _| Some(change.clone())).await?;
        let span = |(source, ranges): (String, Vec<[u64; 2]>)| {
            Some((source, *ranges.iter().flatten().min()?..*ranges.iter().flatten().max()?))
        };
        let spans = BTreeMap::from_iter(jobs.given_up(folder).await?.unread.into_iter().filter_map(span));
        self.log().await?.change(|_| Ok(Some(Change::Withhold(folder.into(), spans.clone())))).await?;
        Ok(true)
    }

    /// Reports the `lost` blocks whose gaps are logged as a job's gaps, less those that `earlier` events have placed.
    async fn report_lost(
        &self,
        jobs: &Jobs,
        folder: &str,
        job: &Bound,
        lost: &Runs,
        earlier: &[Event],
    ) -> Result<()> {
        let Some(needed) = job.needed else { return Ok(()) };
        // Holders leave out all that lies before the last gap of an event, even if they died before they noted that.
        let (told, given_up) = (jobs.gaps_told(folder).await?, jobs.given_up(folder).await?);
        let passed = up_to(job, |source| told.get(source).map_or(job.logged.to, |&to| job.logged.to.max(to)));
        let mut untold = extract(&mut stretches(job, lost, &(needed..u64::MAX)), &passed);
        extract(&mut untold, &given_up.gaps);
        for event in earlier {
            if let EventKind::Gap { ranges, .. } = &event.kind {
                extract(&mut untold, ranges);
            }
        }
        // What the checkpoint has used is read again only after a fall back, and so is of note only if it is withheld.
        let mut used = extract(&mut untold, &used(jobs, folder).await?);
        let mut bytes = BTreeMap::<Station, u64>::new();
        // They do count it.
        for (source, ranges) in &extract(&mut untold.clone(), &up_to(job, |_| job.logged.to)) {
            let longest = bytes.entry(job.binding.stations[source]).or_default();
            *longest = ranges.iter().map(|[from, to]| to - from).sum::<u64>().max(*longest);
        }
        for ranges in [extract(&mut used, &given_up.unread), untold] {
            jobs.report(folder, |_| EventKind::given_up(ranges.clone())).await?;
        }
        let logged = |job: &Bound| Logged { bytes: bytes.clone(), turns: 0, ..job.logged.clone() };
        let decide = |array: &map::Array| {
            Ok(array.jobs.get(folder).map(|job| Change::Logged(folder.into(), logged(job))))
        };
        self.log().await?.change(decide).await
    }

    /// Tells the job's log if these offsets, which have just been read, reach input that was given up.
    pub(crate) async fn tell_of_given_up(&self, folder: &str, source: &str, read: Range<u64>) -> Result<()> {
        let log = self.log().await?;
        let withheld = |array: &map::Array| array.withheld.get(folder)?.get(source).cloned();
        let is_reached = |span: &Range<u64>| span.start.max(read.start) < span.end.min(read.end);
        let Some(span) = withheld(&log.view().state).filter(is_reached) else { return Ok(()) };
        let change = JobChange::GivenUp(GivenUpChange::Read(source.into(), read.start));
        Jobs::new(self.0.links.store.clone()).change(folder, |_, _| Some(change.clone())).await?;
        let rest = || Change::Withhold(folder.into(), [(source.into(), span.start..read.start)].into());
        log.change(|array| Ok((withheld(array).as_ref() == Some(&span)).then(rest))).await
    }

    /// Places all of a job's input that was given up, as one must who exports it.
    pub async fn place_given_up(&self, folder: &str) -> Result<()> {
        let log = self.log().await?;
        log.refresh().await?;
        if !log.view().state.withheld.contains_key(folder) {
            return Ok(());
        }
        let place =
            |job: &Job, _| (!job.given_up.is_empty()).then_some(JobChange::GivenUp(GivenUpChange::PlaceAll));
        Jobs::new(self.0.links.store.clone()).change(folder, place).await
    }
}

/// The offsets of these blocks in a job's streams, as far as they are `within` some.
fn offsets(job: &Bound, blocks: &Range<Block>, within: &Range<u64>) -> [u64; 2] {
    let offset = |block| job.binding.rate().positions(block).start.saturating_sub(job.binding.origin());
    [blocks.start, blocks.end].map(|block| offset(block).min(within.end).max(within.start))
}

/// The same for some blocks of each station, by source.
fn stretches(job: &Bound, runs: &Runs, within: &Range<u64>) -> Stretches {
    let of = |(source, station): (&String, &Station)| {
        let ranges = runs.get(station)?.iter().map(|blocks| offsets(job, blocks, within));
        let ranges = Vec::from_iter(ranges.filter(|[from, to]| from < to));
        (!ranges.is_empty()).then(|| (source.clone(), ranges))
    };
    job.binding.stations.iter().filter_map(of).collect()
}

/// The beginning of each of a job's sources.
fn up_to(job: &Bound, end: impl Fn(&String) -> u64) -> Stretches {
    job.binding.stations.keys().map(|source| (source.clone(), vec![[0, end(source)]])).collect()
}

/// What a job's checkpoint has used.
async fn used(jobs: &Jobs, folder: &str) -> Result<Stretches> {
    Ok(jobs.used(folder).await?.into_iter().map(|(source, to)| (source, vec![[0, to]])).collect())
}
