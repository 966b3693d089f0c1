//! Copying a job's gaps from the holders' disks into its events.
//!
//! The array's log says how far that has come, and holders keep every block from there on. So a gap waits on three
//! disks until an event has it, and anybody can go on with the work.
//!
//! One worker copies them from the holders' disks every second, or every 10 ms for each worker in the map if
//! that is longer. While an antenna stays dead, that slows to every 30 s. The disks keep the blocks until
//! then, and a holder that is away is waited for until it is given up or left out of the map.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_journal::{Block, Drops, Epoch, Gaps, HolderStatus, Reply, Request, Station, keepers};
use kahn_protocol::ledger::{EventKind, Job, JobState, Stretches, outside};

use super::jobs::Jobs;
use super::map::{Bound, Change, Cut, Logged, Rest};
use super::survey::CALLS_AT_ONCE;
use super::{Array, Binding};

/// An event counts every lost byte, but gives the place of at most so many gaps.
const MOST_RANGES: usize = 4000;
const FEW_RANGES: usize = 100;

impl Array {
    /// Logs the gaps that the holders have for a job, and that its events still lack. Holders do that by themselves
    /// within seconds, so it is only for one who is about to stop them.
    pub async fn log_gaps(&self, folder: &str) -> Result<()> {
        self.log().await?.refresh().await?;
        self.log_gaps_as(None, &Jobs::new(self.0.links.store.clone()), folder, false).await
    }

    /// It may pass over blocks that the job is done with and that no holder has. That takes two of these: they have been
    /// waited for so long that it `gives_up`, the operator has given up disks since, and all that may have them answer.
    pub(super) async fn log_gaps_as(
        &self,
        by: Option<SocketAddr>,
        jobs: &Jobs,
        folder: &str,
        gives_up: bool,
    ) -> Result<()> {
        let log = self.log().await?;
        let (map, job, cuts) = {
            let array = &log.view().state;
            (array.map.clone(), array.jobs.get(folder).cloned(), array.cuts.get(folder).cloned())
        };
        let Some((map, job)) = map.zip(job).filter(|(_, job)| job.has_unlogged()) else { return Ok(()) };
        let (binding, mut within) = (&job.binding, job.unlogged());

        // A hole has its event, and the holders may have freed it.
        let holes = log.view().state.halt(folder).holes;
        let position = |block| binding.rate().positions(block).start;
        if let Some(hole) = holes.iter().find(|hole| position(hole.end) > within.start) {
            if position(hole.start) <= within.start {
                let to = position(hole.end).min(within.end) - binding.origin();
                let passed = Logged { to, by, turns: 1, ..Logged::default() };
                let is_next = |now: &Bound| now.logged.to == job.logged.to;
                let change = || Change::Logged(folder.into(), passed.clone());
                return log
                    .change(|array| Ok(array.jobs.get(folder).is_some_and(is_next).then(change)))
                    .await;
            }
            within.end = within.end.min(position(hole.start));
        }

        // Holders take positions to be at the map's rate.
        let has_other_rate = map.sample_rate != binding.sample_rate;
        let machines = Vec::from_iter(map.machines().into_iter().filter(|_| !has_other_rate));
        let holders = self.ask_holders(machines.iter().copied(), within.clone()).await;
        let mut best = BTreeMap::<Station, (u64, u64, SocketAddr)>::new();
        for (&holder, status) in &holders {
            for (&station, known) in status.stations.iter().filter(|(_, it)| it.known_to > within.start) {
                let offer = (known.known_to, known.gap_bytes, holder);
                best.entry(station).and_modify(|best| *best = offer.max(*best)).or_insert(offer);
            }
        }
        let used_up = job.needed.map_or(within.end, |needed| binding.origin() + needed).max(within.start);
        let lacking = binding.stations.values().copied().filter(|it| !best.contains_key(it));
        let histories = self.histories(lacking.filter(|_| used_up > within.start).collect()).await?;
        let is_away = |it: &SocketAddr| map.machines().contains(it) && !holders.contains_key(it);
        let (rate, mut ends) = (binding.rate(), Vec::new());
        let first = rate.block(within.start);
        for (&station, history) in histories.iter().filter(|_| !has_other_rate) {
            let next = history.partition_point(|it| it.start <= first);
            let is_given_up = history[next..].iter().any(|it| it.gives_up);
            let is_awaited = keepers(history, next.saturating_sub(1)).iter().any(is_away);
            let may_be_lost = if is_awaited { is_given_up && gives_up } else { is_given_up || gives_up };
            // The next epoch has other holders, who may know their blocks.
            let end = history.get(next).map_or(Block::MAX, |it| it.start).min(rate.block(used_up) + 1);
            let lost_to = match history[..next].last() {
                _ if !may_be_lost => first,
                Some(epoch) => self.first_held(&holders, station, epoch, first..end).await,
                None => end,
            };
            ends.push(rate.positions(lost_to).start);
        }
        let unknown_to = match has_other_rate {
            true => binding.length.map_or(within.start, |_| used_up),
            false => ends.into_iter().min().unwrap_or(0).clamp(within.start, used_up),
        };
        let cut = |station: &Station| {
            cuts.as_ref()?.get(station).map(|cut| Cut { at: binding.origin() + cut.at, ..*cut })
        };
        let reach = |station| match (best.get(station).map_or(unknown_to, |it| it.0), cut(station)) {
            (known_to, Some(Cut { at, rest })) if known_to >= at && rest != Rest::Undecided => u64::MAX,
            (known_to, cut) => cut.map_or(known_to, |cut| cut.at.min(known_to)),
        };
        within.end = binding.stations.values().map(reach).fold(within.end, u64::min);
        best.retain(|station, _| binding.stations.values().any(|read| read == station));
        if job.logged.to == 0 && !best.is_empty() {
            jobs.report_beginning(folder, binding).await?;
        }

        // The job may have finished with no holder noticing, so its log is asked before anything is reported.
        let is_whole = |station| best.get(station).is_some_and(|it| it.1 == 0) && cut(station).is_none();
        let is_uneventful = within.is_empty() || binding.stations.values().all(is_whole);
        let (own_end, lost, told) = match is_uneventful && job.needed.is_some() {
            true => Default::default(),
            false => jobs
                .look(folder, |job| (own_end(job, binding), job.lost.clone(), told_to(job, binding)))
                .await?
                .unwrap_or_default(),
        };
        let own_end =
            own_end.map(|end| binding.origin().saturating_add(end)).filter(|&end| end <= within.end);
        within.end = own_end.map_or(within.end, |end| end.max(within.start));

        // A holder may have died between a turn's event and its note of that. This turn then only makes the note.
        let told = told.map(|told| binding.origin() + told).filter(|&told| told > within.start);
        let own_end = own_end.filter(|&end| told.is_none_or(|told| end <= told));
        within.end = within.end.min(told.unwrap_or(u64::MAX));

        let uncut =
            |station: &Station| within.start..cut(station).map_or(within.end, |it| it.at.min(within.end));
        // The journal has zeros for what it has lost, whether or not a listener had delivered it.
        let positions = |ranges: &Vec<[u64; 2]>| {
            Vec::from_iter(ranges.iter().map(|it| it.map(|at| binding.origin() + at)))
        };
        let lost = lost
            .iter()
            .filter_map(|(source, ranges)| Some((*binding.stations.get(source)?, positions(ranges))));
        let (lost, mut asked) = (BTreeMap::from_iter(lost), Vec::new());
        let accepted = self.accepted(folder).await?;
        for (station, &(.., holder)) in best.iter().filter(|(_, it)| it.1 > 0) {
            let parts =
                outside(&[[within.start, uncut(station).end]], lost.get(station).map_or(&[], Vec::as_slice));
            let parts = parts.into_iter().flat_map(|it| accepted.lacks(*station, it));
            asked.extend(parts.map(|[from, to]| (holder, *station, from..to)));
        }
        let lists = stream::iter(asked).map(|(holder, station, part)| self.list_gaps(holder, station, part));
        let mut found = BTreeMap::<Station, (Gaps, Drops)>::new();
        for (station, (gaps, drops)) in lists.buffered(CALLS_AT_ONCE).try_collect::<Vec<_>>().await? {
            let (all, _) = found.entry(station).or_insert((Gaps::default(), drops));
            all.bytes += gaps.bytes;
            all.ranges.extend(gaps.ranges);
        }
        for station in BTreeSet::from_iter(binding.stations.values()) {
            let filled = uncut(station).end.max(within.start)..within.end;
            if cut(station).is_some_and(|cut| cut.rest == Rest::Gap) && !filled.is_empty() {
                let (gaps, _) = found.entry(*station).or_default();
                gaps.bytes += filled.end - filled.start;
                gaps.ranges.push(filled);
            }
        }
        if told.is_none() && found.values().any(|(gaps, _)| gaps.bytes > 0) {
            let end = within.end - binding.origin();
            jobs.report_gaps(folder, binding, end, |job| event(binding, &found, &job.gaps_told)).await?;
        }
        let unknown =
            binding.stations.iter().filter(|(_, it)| !best.contains_key(it) && !uncut(it).is_empty());
        let offsets = |station| vec![[within.start, uncut(station).end].map(|at| at - binding.origin())];
        let unknown =
            Stretches::from_iter(unknown.map(|(source, station)| (source.clone(), offsets(station))));
        if !unknown.is_empty() {
            let cause = "the job had read it, but its gaps were never logged";
            jobs.report(folder, binding, |job| job.newly_lost(&unknown, cause)).await?;
        }

        let ranges: usize = found.values().map(|(gaps, _)| gaps.ranges.len()).sum();
        let spell = if (1..FEW_RANGES).contains(&ranges) { job.logged.spell.saturating_add(1) } else { 0 };
        let bytes = found.iter().map(|(&station, (gaps, _))| (station, gaps.bytes));
        let to = (within.end - binding.origin()).max(own_end.and(binding.length).unwrap_or(0));
        // Another may reach those that did not answer. It steps in only if this turn does not count.
        if to == job.logged.to && holders.len() < machines.len() {
            return Ok(());
        }
        let logged = Logged { to, bytes: bytes.collect(), by, turns: 1, spell };
        log.change(|array| {
            let is_next = array.jobs.get(folder).is_some_and(|now| now.logged.to == job.logged.to)
                && array.cuts.get(folder) == cuts.as_ref();
            Ok(is_next.then(|| Change::Logged(folder.into(), logged.clone())))
        })
        .await?;
        if own_end.is_some() && by.is_some() {
            jobs.release_if_spent(self, folder.into()).await
        } else {
            Ok(())
        }
    }

    /// The first of an epoch's blocks whose gaps one of these holders may yet tell, or else their end. Its status does
    /// not show that: one that has just started knows neither the epochs, nor that its last blocks were released.
    async fn first_held(
        &self,
        holders: &BTreeMap<SocketAddr, HolderStatus>,
        station: Station,
        epoch: &Epoch,
        blocks: Range<Block>,
    ) -> Block {
        let Range { start, end } = blocks;
        // The epoch itself says that these are gaps.
        let needs_no_disk = start < epoch.first_sealed && epoch.doubt.is_none();
        let ask = |holder| async move {
            let request = Request::Holdings { station, epoch: epoch.id, within: start..end };
            match self.ask_holder(holder, request).await {
                Some(Reply::Holdings(runs)) if !needs_no_disk => runs.first().map_or(end, |run| run.start),
                _ => start,
            }
        };
        let having = holders.iter().filter(|(_, status)| status.stations.contains_key(&station));
        join_all(having.map(|(&holder, _)| ask(holder))).await.into_iter().fold(end, Block::min)
    }

    async fn list_gaps(
        &self,
        holder: SocketAddr,
        station: Station,
        within: Range<u64>,
    ) -> Result<(Station, (Gaps, Drops))> {
        let end = within.end;
        match self
            .ask_holder(holder, Request::Gaps { station, within })
            .await
            .context("a holder is silent")?
        {
            Reply::Gaps(gaps, drops) if gaps.known_to == end => Ok((station, (gaps, drops))),
            _ => bail!("{holder} no longer has station {station}"),
        }
    }
}

/// The offset beyond which no gap is a job's own. One that an earlier release finished may not say, and gets no more.
pub(super) fn own_end(job: &Job, binding: &Binding) -> Option<u64> {
    let is_closed = job.state == JobState::Finished && job.antenna_token_bytes.is_none();
    job.read_end(binding.token_bytes).or(is_closed.then_some(0))
}

/// The offset up to which the job's events have counted its antennas' gaps.
fn told_to(job: &Job, binding: &Binding) -> Option<u64> {
    binding.stations.keys().filter_map(|source| job.gaps_told.get(source).copied()).max()
}

/// It leaves out the gaps that are `told`, which a holder may have logged just before it died.
fn event(
    binding: &Binding,
    found: &BTreeMap<Station, (Gaps, Drops)>,
    told: &BTreeMap<String, u64>,
) -> Option<EventKind> {
    let (mut ranges, mut room, mut gap_bytes) = (BTreeMap::new(), MOST_RANGES, 0);
    let (mut dropped_packets, mut cause) = (0, None);
    for (source, (gaps, drops)) in
        binding.stations.iter().filter_map(|(name, it)| Some((name, found.get(it)?)))
    {
        let logged = told.get(source).copied().unwrap_or(0);
        let offsets = gaps.ranges.iter().map(|gap| [gap.start, gap.end].map(|at| at - binding.origin()));
        let repeated: u64 = offsets.clone().map(|[start, end]| end.min(logged).saturating_sub(start)).sum();
        if gaps.bytes > repeated {
            let new = offsets.filter(|&[_, end]| end > logged).map(|[start, end]| [start.max(logged), end]);
            let new = Vec::from_iter(new.take(room));
            room -= new.len();
            ranges.insert(source.clone(), new);
            gap_bytes += gaps.bytes - repeated;
            dropped_packets += drops.packets;
            cause = cause.or(drops.cause.clone());
        }
    }
    let cause = cause.unwrap_or_else(|| "no holder had packets for that time".into());
    let sources = ranges.keys().cloned().collect();
    (gap_bytes > 0).then_some(EventKind::Gap { sources, gap_bytes, ranges, dropped_packets, cause })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use kahn_disk::Disk;
    use kahn_journal::{Cluster, Holder, Member, Place};
    use kahn_store::Store;
    use kahn_vdif::Sideband;

    use super::*;
    use crate::array::service::Machine;
    use crate::array::{AntennaMap, Route};
    use crate::replica::{decode, encode};

    /// How many blocks are passed over as lost, after a long wait, for a job that has used blocks 100 to 130. The holder
    /// has just started. Its disk has the `held` blocks, and knows of no release beyond `released`.
    async fn passed_over(first_sealed: Block, held: Range<Block>, released: Block, has_history: bool) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().join("store").to_str().unwrap()).await.unwrap();
        let (array, address) = (Array::new(store.clone()), SocketAddr::from(([127, 0, 0, 1], 1)));
        let routes = [(7, Route { listeners: vec![address], group: None, senders: vec![] })].into();
        let (sideband, lateness) = (Sideband::Upper, Duration::ZERO);
        let map = AntennaMap {
            sample_rate: 500,
            sideband,
            lateness,
            silence: None,
            routes,
            spares: vec![],
            spectra: None,
        };
        let log = array.log().await.unwrap();
        log.change(|_| Ok(Some(Change::MapAt(map.clone(), 0)))).await.unwrap();
        let stations = [("a".into(), 7)].into();
        let binding =
            Binding { start: 10, sample_rate: 500, length: None, token_bytes: 100, stations, spectra: None };
        array.bind("night", binding).await.unwrap();
        array.trim("night", |_| 3000).await.unwrap();
        let epoch = Epoch {
            id: 1,
            holders: [Member { address, process: 0, disk: None }; 3],
            start: 0,
            first_sealed,
            doubt: None,
            began: first_sealed,
            absent: vec![],
            gives_up: false,
        };
        array.0.links.amend(7, |history| *history = vec![epoch.clone()]).await.unwrap();

        // A label of the second kind is a seal.
        let seal =
            |block: Block| decode(&encode(&(7u16, block, 1u8, epoch.id, None::<u32>, released))).unwrap();
        let found = held.map(|block| (seal(block), Place { segment: 0, offset: 0, length: 0 }));
        let disk = Disk::open(&folder.path().join("disk"), "c", Some(1 << 30), |_, _| {}).unwrap();
        let (machine, plan) = (Machine::new(address, disk), log.view().state.plan());
        machine.join(array.clone());
        let holder = Arc::new(Holder::new(machine, address, 1 << 20, plan, found));
        assert!(array.0.links.here.set((address, holder.clone())).is_ok());
        if has_history {
            holder.answer(Request::Amended { station: 7 }).await.unwrap();
        }
        array.log_gaps_as(Some(address), &Jobs::new(store), "night", true).await.unwrap();
        let logged = &log.view().state.jobs["night"].logged;
        (logged.to - logged.bytes.values().sum::<u64>()) / 100
    }

    #[tokio::test]
    async fn blocks_are_not_lost_because_their_holder_has_yet_to_read_the_epochs() {
        assert_eq!(passed_over(90, 90..140, 135, false).await, 0);
        assert_eq!(passed_over(130, 130..140, 135, false).await, 0);
    }

    #[tokio::test]
    async fn blocks_are_not_lost_because_no_disk_has_noted_their_release() {
        assert_eq!(passed_over(90, 90..130, 100, true).await, 0);
    }

    #[tokio::test]
    async fn just_the_used_blocks_that_no_disk_has_are_passed_over() {
        assert_eq!(passed_over(90, 0..0, 0, true).await, 30);
        assert_eq!(passed_over(90, 135..140, 140, true).await, 30);
        assert_eq!(passed_over(90, 112..140, 140, true).await, 12);
    }

    #[test]
    fn a_gap_that_was_logged_before_a_crash_is_not_logged_again() {
        let stations = [("a".into(), 7)].into();
        let binding =
            Binding { start: 1, sample_rate: 500, length: None, token_bytes: 8, stations, spectra: None };
        let log = |ranges: &[Range<u64>], told: u64| {
            let bytes = ranges.iter().map(|gap| gap.end - gap.start).sum();
            let found = [(7, (Gaps { known_to: 2000, bytes, ranges: ranges.into() }, Drops::default()))];
            event(&binding, &found.into(), &[("a".into(), told)].into())
        };
        assert!(log(&[1010..1020, 1090..1100], 0).is_some());
        assert!(log(&[1010..1020, 1090..1100], 100).is_none());
        let next = log(&[1010..1020, 1090..1130, 1200..1210], 100).unwrap();
        let EventKind::Gap { gap_bytes, ranges, .. } = next else { panic!() };
        assert_eq!((gap_bytes, &ranges["a"][..]), (40, &[[100, 130], [200, 210]][..]));
    }
}
